# Retags of a cohort with many attributes end the node, and it cannot start again

**State:** fixed

**Test:** `CatalogStateTest.retaggingManyShortAttributesKeepsTheCatalogWithinTheHeap`

An independent model-run tester of the fixes found it. 9,000 samples with 220 short attributes were retagged three times. The node ran out of heap in the third, and at each later start.

**Cause.** [The catalog's bounds](catalog-has-no-bound.md) count stored bytes. A short attribute has about 17 of those and takes about 150 in the heap, and each retag keeps another copy.

**Fix.** Versions that are not pinned also end once all hold 3 million attributes.

**Tries.** With 4.5 million the node outlived the retags, but still could not start.

**Cost.** 9,000 samples with 120 attributes keep one earlier state each, where three had fitted.

**Pins and further loads** of such samples were not bounded by that. Growth past 3 million attributes in the newest and the pinned versions is now refused. They take 450 MB, which is what the heap has beside the room's floor, and are 333 for each of 9,000 samples. 

A tester of that fix loaded 330 attributes each, within the bound, and a retag ended the node: it holds the old and the new records at once. So one version may now hold 2 million, which is 600 MB twice over, and is the size at which a real node had outlived three retags and a restart. Each of the three rules was taken out by itself, and the test failed each time.
