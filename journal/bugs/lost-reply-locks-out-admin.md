# A lost reply to `token add --replace` locks the only admin out

**State:** fixed

**Test:** `ChangeOnceTest.adminWhoseReplyIsLostAsTheirOwnTokenIsReplacedHasTheNewOne`, `onlyAdminWhoLosesTheReplyToAPlainCallThatReplacesTheirTokenKeepsOne`, `nodeThatCannotKeepASpareTokenSendsItsCallerElsewhere`

Found by an independent model-run tester of the clients. The old token was dead and nobody had seen the new one. `token add` and `token revoke` exited 2 though they had taken effect.

**Cause.** The node drew the token, so it existed only in the reply. The retry's refusal was reported as the outcome.

**Fix.** The command draws the token and sends its hash, with an id as in [change-made-twice](change-made-twice.md). If the old token is refused while a try is in doubt, it tries the new one, whose acceptance proves the change. If the outcome stays unknown, or the command is stopped, it prints the token anyway; both were tried once on a real cluster, and have no test. Programs can do the same with `change_id`.

**Script.** Exit 1 before, 0 after.

**The plain call.** A program that replaces its own token by the released form of the call, with no `change_id`, has nothing but the old token once the reply is lost. Refusing the call would break such programs. Taking the old token for a repeat would let in whoever stole it, just when it is being replaced. So for some time this was left open, with the argument that there was no third way. There is one: before it makes the change, the node adds the new token to `spare-tokens` in its folder.

The second test had asked that the old token still works, and failed. It now asks that the spare works and the old one does not.

**Cost.** That one kind of token lies on a node's disk, readable by its owner only, as the first admin's does. Whoever can read it can read the cluster's secret too. The program itself is still shut out until an operator fetches the token.

An independent model-run tester of the fix got 500 from a node with a full disk. That is now 503, with the advice to ask another node; its test failed before.
