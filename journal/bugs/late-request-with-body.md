# A late admin call that has a body is carried out, though its client hung up

**State:** fixed

**Test:** `ChangeOnceTest.callWithABodyIsDroppedIfItsClientHasHungUp`

Found by an independent model-run tester of the clients. `POST /v1/versions/keep` and `POST /v1/users` with the body `{}` lay in a paused node's socket. When it woke, they ended retained versions and a newer token.

**Cause.** A hang-up lies behind the body, and these routes never read one. The check then passed without looking.

**Fix.** Every change reads its whole body before the check, in `ChangeCalls`, and `Exchange.requireClientWaits` throws if the body is unread. The node takes its index before the check, so nothing can come between. The 20 ms that it allows now start once the reading thread runs, since a node that has just woken is busy. That last part has no test.

**Script.** Exit 1 before, 0 after.
