# A change is refused with 409, and is then made

**State:** fixed

**Test:** `ChangeOrderTest.changeThatIsRefusedWhileASilentBuilderHasItIsNeverMade`

Found twice, by independent model-run testers of loads and of durability (`upload-lost-though-made` is the same bug). A change was handed to a builder that held its only upload and then fell silent. The first node answered `UPLOAD_LOST`. The builder woke and made the change.

**Cause.** After a silent builder only failures of status 500 or more became `OUTCOME_UNKNOWN`. `CONFLICT`, `UNKNOWN_NAME` and 429 passed in the same way.

**Fix.** A node that has handed a change over voids its id in the catalog before it tells any failure, or says `OUTCOME_UNKNOWN` if it cannot; see [change-made-twice](change-made-twice.md). This holds for calls without an id too.

**Scripts.** Both exited 1 before and 0 after.
