# Small breaks in `versions`, `restart`, `status --wait` and the upgrade

**State:** fixed
**Test:** `CatalogStateTest.unpinnedVersionBeyondAGapLastsItsDays`, `CatalogStateTest.emptyClusterOfTheFirstReleaseGetsTheDefaultDays`, and in `e2e/commands.test.js` "restart takes another admin's token once the first is revoked" and "status waits for a cluster that is not listening yet"

## Who found it

An independent model-run tester of the operator's tools.

## How it showed, the causes and the fixes

| showed | cause | fix |
| --- | --- | --- |
| `versions --unpin paper --keep 0` exited with 2, but the pin was gone. | The command sent up to three calls. | It is one catalog command, since changes have tickets. |
| After `--keep 1` and then `--days 30`, unpinning ended a version of a minute ago. | The walk back by age stopped at the first gap in the numbers, since a version's end was known only from the next record. | A pinned version notes when it was replaced, as its successor ends. |
| `restart` exited with 3 once the first admin was revoked. | It read only the file `token`. | It then takes `SEQSHARD_TOKEN`. |
| `status --wait` gave up at once beside a starting cluster. | A refused connection was thrown through the wait. | It counts as "not whole yet". |
| A 0.1.0 cluster that was never loaded retained no days after the upgrade. | Only a migration's commit set them, and with no files there is none. | The first join of an upgraded node sets them if no range has a file. At first it asked for no ranges, which missed a cluster whose samples were all purged. |

## Tries and wrong guesses

- Beyond a gap, a version's own date needs no new field. But one that was made 40 days ago and replaced yesterday would still end. The next retained version's date errs the other way. Pins that bdbe2ca left beside a gap have only their own date.
- `restart` preferring the environment would have broken it for anyone whose `SEQSHARD_TOKEN` is for another cluster.
- Setting the days when a format 1 state is read would make its log replay to other versions.
