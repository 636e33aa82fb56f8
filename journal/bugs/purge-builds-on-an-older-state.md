# A purge that starts again builds on a state older than its ticket

**State:** fixed

**Test:** `PurgeTest.purgeSeesAPinThatIsNotYetShown`, `PurgeTest.buildersOfAPurgeWaitForARemovalThatIsNotYetShown`

An independent model-run tester of the core found two faces of it, with no fault, by calling `POST /v1/purge` without a `change_id`. The command line was not affected.

- A version that was pinned near the end of the rebuild was erased, with no `end_pins`.
- A sample that was removed near the end stayed in the new files, while the purge and `--verify` called the disks clean.

**Cause.** The pin or the removal made the first commit late, and the next try took a new ticket, which covered it. That try read the state that queries are shown, which is a lease behind. A new turn used to wait out that lease, but [the fix that lets a purge keep its turn](retags-starve-purge.md) took the wait away. So the try looked for pins in a state without the pin, and let its builders go by a state without the removal.

**Fix.** A try checks its ticket, looks for pins and names the builders' state by one reading of the newest state. Whatever comes after that makes the commit late. The hold only keeps the files.

**Considered.** The catalog could also refuse to end a pin unless the command says so. The ticket does that already, given a state that is no older than it.
