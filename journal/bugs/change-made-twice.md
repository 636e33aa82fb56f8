# A change whose reply is lost is made again, over a later change

**State:** fixed

**Test:** `ChangeOnceTest.changeIsMadeOnceBeforeItsRivalOrNever`, `OpenChangeTest`

Found by an independent model-run tester of loads. A proxy lost the reply to `load --replace`, `remove`, `retag` or `load`. A second command changed the same sample and exited 0. The first tried again by itself, undid the second, and exited 0 too.

**Cause.** A change had no identity above the single hop to the catalog's leader. A node guessed from the retained records whether a change had been made, and the client read a fresh `since` for each try, which switched off the check for late requests. Three retry loops each kept their own idea of doubt. Sixteen finds had this root.

**Fix.** One mechanism for every kind of change.

- The client draws an id and reads the catalog's index once (`ChangeTries`). The node hashes the request into the id, so an id that is used again passes for no other change.
- The entry that makes the change stores its outcome under the id (`Outcomes`), and the catalog refuses any other entry with that id. A try that fails for whatever reason looks there before it reports (`OpenChange`).
- While a try is in doubt, a refusal is told only once the catalog has voided the id, and then says `"void": true`. Only that lets the client draw a new id.
- Lateness goes by a table from the hash of a sample's name to the index of its last change (`SampleMarks`), and no longer by records.
- Both tables are bounded and have a floor, below which a request is never run. A running try moves its own ticket forward each second while nothing concerns it, so a build of hours does not fall below a floor.
- A call without an id gets one from its node, and goes the same way.

**Designs that were dropped, before any was built.** Voiding the id at every failure: a 429 on a second node would have thrown away the first node's build. Failures that may pass now leave the id open. Marking a change that finds nothing to do by its version: it makes none, so a program that goes by `since` would have been refused for ever. That is why the marks hold indexes.

**Missed at first.** A restore marked no names, so a request from before it could have replaced a restored sample. A repeat of a purge that came after a retag voided the try that was still building. Both were found by reading, and have tests.

**Checked.** The script exited 1 before and 0 after. The test runs 13 kinds of change, each with the reply lost, the request held back, and the client gone, and with a rival in between. Without the fix 16 of those 39 cases failed, among them a lost reply for every kind. The fault harness now has two writers on one sample, and kept every promise in one run of 75 s. A tester's own history checker found nothing in 180 s of kills and pauses, with 148 changes. The released command line still makes its changes on the new nodes.

**Cost.** Up to about 1 MB more in the catalog. A change that finds nothing to do takes a catalog entry and one lease delay, and a refusal of a change with an id takes an entry. A call without `since_index` waits 20 ms for a hang-up.

**Left.** Running a command again is a new change, and can override what others did in between. A client that comes back after 16,384 other changes gets `OUTCOME_UNKNOWN`.
