# The repeat of a change that was made gets 413, "Nothing was changed"

**State:** fixed

**Test:** `RefusedRepeatTest`

An independent model-run tester of the fixes found it in our charging of changes. A change of 5,500 wide samples got 200, and the very same request then 413.

**Cause.** The change was charged before its id was looked up, against a room that its own records had just made smaller.

**Fix.** A change that is too large to read still gets its id looked up: it is told its outcome if it was made, and is refused otherwise.

The first test covers only that look-up, and passed with the fix taken out of the route. The second sends the repeat to the same node, started again with a small heap, and failed.
