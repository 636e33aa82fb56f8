# The upgrade replays an old log by new rules, and then deletes the data

**State:** fixed
**Test:** `ReleasedRulesTest.startReplaysASeatsLogToThatState`

## Who found it

An independent model-run tester of the operator's tools.

## How it showed

Under 0.1.0 a tag was changed while a purge built, and both were acknowledged. After a clean stop, the next build said "The catalog resumes at version 4", one before the purge. Version 4's files were long gone, so no range had a replica, and clean-up deleted version 5's files, which nothing named: 10 files before, none after.

## Cause

A start applies the Raft log to its last snapshot, and it did so with the running build's `Draft`. In 0.1.0 only a removed sample outdated a purge. Later a lost tag did too, so the replay refused a purge that had been committed. A refusal is an ordinary outcome for the ledger, so nothing was logged.

## Fix

`Rules` numbers what commands mean, by the catalog's format, and `SeatFolders.Replay` takes the number from the snapshot that the log follows. Each difference between the releases now sits behind `Draft.follows`. There were seven: what outdates a purge and is counted as unpurged, an orphaned build, `work`, `purged_version`, `removed_users`, `forgotten_version`, and a restore's count of unpurged samples.

The test does not trust my list. `DrawnLog` draws 4,800 commands of every kind, a quarter of them from a state that has been replaced meanwhile, and was run against the jars of `a5d4f34` and of `bdbe2ca`. The test requires the same state after every command, and the same after a replay of a real log segment. Any later rule that is not gated fails it, if the draws reach it.

## Tries and wrong guesses

- The plan was a rules number in each command. It is not needed: every start makes a new seat, with a new snapshot, so a log never follows another release's snapshot. A stamp would have been a second source of the same fact.
- I first meant to gate only what decides whether a command is accepted, and let the replay fill in the newer fields, since they are more exact. But a node that is no voter loads its saved state and takes no other at the same index. The two would then differ for good, for instance in whether a purge has anything to erase. So the replay must give the very same state.
- The first run of the script after the fix still lost everything. The checkout had built itself during the minute in which I had taken the fix out to see the test fail; `javap` showed it. Run scripts against a build that is not being edited.
- The first recording for 0.1.0 had no restore that was accepted, since every drawn cluster got a version first. The test now counts the kinds of command that were made.

## Before and after

The script exits with 1 at `bdbe2ca`, and with 0 in each run with the fix. With the rules forced to the newest, the test fails for 0.1.0's log.

## Cost

The catalog's format and the protocol are 3, so all nodes stop for the upgrade. A cluster that already lost its data in this way needs its backup.
