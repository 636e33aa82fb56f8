# One load of a very wide sheet ends the node

**State:** fixed

**Test:** `HeapRoomTest.changeOfMoreAttributesThanTheHeapHoldsIsRefused`

An independent model-run tester of the fixes found it. 9,000 samples with 240 short attributes each ended an idle node as it committed them. With 200 it ended in one run, and in ours had 986 MiB left in use after a full collection.

**Cause.** A change [was charged](builds-are-in-no-budget.md#the-catalog-changes-and-exports) 256 bytes an attribute, but its commit takes about twice that. The attribute is in the parsed change, in each revision's records, in the log's entry as it is parsed, and in the catalog.

**Fix.** The charge is 448 bytes. With 220 attributes the load is now `TOO_LARGE`, and with 165 it loads.

**Cost.** A new limit, of some 1.5 million attributes in a change with the default heap. Those of up to 1.8 million had sometimes passed. Fewer copies would have let them load, but that was too large a change.
