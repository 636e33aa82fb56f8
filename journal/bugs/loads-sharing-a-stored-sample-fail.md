# Changes that leave a sample as it is refuse each other, and starve a load

**State:** fixed

**Test:** `ChangeOrderTest.loadCommitsThoughAnotherLoadsSomeOfItsSamplesFirst`, `ChangeOrderTest.loadThatRepeatsASampleCommitsThoughThatIsRepeatedMeanwhile`, `ChangeOrderTest.editYieldsToAChangeThatFoundNothingToDoOnlyIfItWouldUndoThat`

Found by an independent model-run tester of the fixes. Of six loads whose sheets each repeated one stored sample, five were refused as late. And a retag that found nothing to do, repeated often enough, kept a load of that sample's sheet from ever committing. Both came with the fix of [stopped-load-overrides-later-command](stopped-load-overrides-later-command.md).

**Cause.** A ticket marked and checked every name in its change, whatever the change did to that sample.

**Fix.** The ticket says what the change does to each sample. One that alters a sample is late after another that altered it, or that confirmed what it would undo: the tags, the content, or that there is nothing more. One that leaves a sample as it is cannot be late for it. The catalog only checks that the sample is still as the node saw it, and else the node looks again.

**Wrong guess.** Leaving unaltered samples out of the ticket looked enough. But a removal just before the commit would then give a version that lacks a sample of the load, and a repeated sheet would no longer stop an older `--replace`. A single mark for each name is not enough either: a retag that finds nothing to do would still starve a new track.

**Cost.** A sample can have three marks, so the table covers fewer samples.

**Left.** Changes that really alter one sample still make each other start again, as in 0.2.0.

**A checker that had to follow.** An independent tester's checker, run with two new seeds after this fix, reported 370 wrong answers. All came after two removals at once that shared a sample. The second used to be refused as late. It is now made, and removes its other samples, while the checker took a removal of an absent sample to change nothing at all. With that one rule changed by us, the same records broke no promise: 31 faults, 780 changes and 19,430 answers. Its purges were refused for a parameter that had been renamed, so those runs had none. A later independent tester looked at that rule, and found that [`since` had become too weak](since-passes-over-changed-sample.md).
