# An answer stayed on the page after its token was revoked

**State:** fixed

**Test:** `e2e/console-tls.test.js`: "a revoked token leaves nothing but the sign-in form"

A review of the console in a browser found it at `bdbe2ca`.

**Cause.** A refused token only switched to the sign-in form. The answer is outside the pages that are switched, and the samples, tracks and cluster state stayed in hidden elements.

**Fix.** A refused token ends the session as *Sign out* does, by loading the page anew, so there is no list of things to clear. The reason is carried over and shown once. A download that the page writes itself first makes a call with the token, since it would otherwise have let a revoked tab go on.

At `bdbe2ca` the test found a sample's tag in the signed-out page.

**Left.** A tab learns of a revocation at its next call, and shows what it has until then.
