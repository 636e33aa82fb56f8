# A plain upgrade from 0.1.0 acts as if room were short

**State:** fixed

**Test:** `MigrationCrashTest.tryBeforeTheNodeHasJoinedIsNoSignThatRoomIsShort`

An independent model-run tester of the operator's tools upgraded with 67 GB free. The migration still deleted the old suffix array first, which took half a minute, and left the tracks' sections to the next load.

**Cause.** [A failed try](deep-migration-stuck-with-stated-room.md) is taken for a sign that room is short. The leader made its first try before it had joined, and was refused.

**Fix.** A try that fails for want of the catalog does not count. Room is now asked of every node, [as for a purge](purge-fails-with-stated-room.md), and not only of the leader.
