# A version's number is used again after two voters lose their logs but keep their identities

**State:** open

**Test:** none yet

An independent model-run tester who kept a record under faults found it, and repeated it. One of three voters was down while the others acknowledged three versions. Those two were killed, and their `catalog/seats` and `catalog/state` deleted. After a start of all, the version had gone back, and the next changes got the lost numbers. With all of `catalog/` deleted the version leaps as it should, and with `state` kept nothing is lost. The nodes did log a possible loss, and set their files aside.

**Likely cause.** `Regrouping.hasAllItVotedOn` takes a voter that has its listed identity and no log for one that [was not yet admitted](kb6-recover-and-leftover-create.md), and so sees no need to leap.

No fix was tried. A voter that has also lost its saved state cannot be such a newcomer, which may tell the two apart.
