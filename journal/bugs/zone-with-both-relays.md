# Losing a zone that holds both relays fails queries in the others

**State:** fixed

**Test:** `RelaysTest.relaysAreOfTwoZones`

An independent model-run tester of faults silenced one of three zones of 15 nodes. Some sound nodes refused queries with `NO_QUORUM`.

**Cause.** Relays were chosen by seniority alone, and the spare that a node then draws may be silent too.

**Fix.** A squad's second relay is of another zone than its first, if it has such a member.

**Script.** It depends on chance, and its one run before the fix passed, with both relays in one zone; the finder's two runs failed. After the fix the relays were in two zones, and it exited with 0 in three of three runs.
