# A proxy's error was shown as a JSON syntax error

**State:** fixed

**Test:** `e2e/console-tls.test.js`: "the console works under a proxy's path, and explains the proxy's own errors"

Found by reading `api.js` while writing the first test behind a proxy.

**Cause.** Every failed reply was parsed as the node's JSON, but a proxy whose node is down sends HTML.

**Fix.** Such a reply is reported as a node that cannot be reached, with the proxy's status.

At `bdbe2ca` the test got "Unexpected token '<'". Queries and downloads under a proxy's path already worked there.
