# Each refresh of the cluster page reset scrolling and focus

**State:** fixed

**Test:** `e2e/console-tls.test.js`: "a refresh of the cluster page keeps scrolling and focus"

A review of the console in a browser found it at `bdbe2ca`.

**Cause.** Every element was replaced every 3 s. Only the vertical scrolling was put back.

**Fix.** Elements that fit the new state stay. A *Cancel* button carries its query's id, so when rows move up, the focus follows the query and never rests on the button of another.

At `bdbe2ca` the test's list went from 200 pixels back to 0.
