# A reader was told that no queries were running

**State:** fixed

**Test:** `e2e/console-tls.test.js`: "the cluster page says whose queries it lists"

A review of the console in a browser found it at `bdbe2ca`.

**Cause.** The node lists only a reader's own queries, and the page showed that list as the cluster's.

**Fix.** The list says that only an admin sees everyone's. The page does not know its user's role, so all users get that line.

At `bdbe2ca` the card read "Running queries, None."
