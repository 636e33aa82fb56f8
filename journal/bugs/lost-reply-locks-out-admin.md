# A lost reply to `token add --replace` locks the only admin out

**State:** partly fixed

**Test:** `ChangeOnceTest.adminWhoseReplyIsLostAsTheirOwnTokenIsReplacedHasTheNewOne`; expected to fail: `ChangeOnceTest.onlyAdminWhoLosesTheReplyToAPlainCallThatReplacesTheirTokenKeepsOne`

Found by an independent model-run tester of the clients. The old token was dead and nobody had seen the new one. `token add` and `token revoke` exited 2 though they had taken effect.

**Cause.** The node drew the token, so it existed only in the reply. The retry's refusal was reported as the outcome.

**Fix.** The command draws the token and sends its hash, with an id as in [change-made-twice](change-made-twice.md). If the old token is refused while a try is in doubt, it tries the new one, whose acceptance proves the change. If the outcome stays unknown, or the command is stopped, it prints the token anyway; both were tried once on a real cluster, and have no test. Programs can do the same with `change_id`.

**Script.** Exit 1 before, 0 after.

**Left.** A program that replaces the only admin's token by the released form of the call, with no `change_id`, still depends on that one reply. Refusing the call would break such programs. Keeping the old token alive until the new one is used would break the promise that a replacement ends it, just when a leaked token is being replaced. Neither was built.
