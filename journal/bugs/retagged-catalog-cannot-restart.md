# Retags of a cohort with many attributes end the node, and it cannot start again

**State:** partly fixed

**Test:** `CatalogStateTest.retaggingManyShortAttributesKeepsTheCatalogWithinTheHeap`

An independent model-run tester of the fixes found it. 9,000 samples with 220 short attributes were retagged three times. The node ran out of heap in the third, and at each later start.

**Cause.** [The catalog's bounds](catalog-has-no-bound.md) count stored bytes. A short attribute has about 17 of those and takes about 150 in the heap, and each retag keeps another copy.

**Fix.** Versions that are not pinned also end once all hold 3 million attributes.

**Tries.** With 4.5 million the node outlived the retags, but still could not start.

**Cost.** 9,000 samples with 120 attributes keep one earlier state each, where three had fitted.

**Left.** Nothing refuses pins of such states, or further loads of such samples. They need a larger heap, and no test shows that yet.
