# Tables of one row and a million partitions filled the catalog's heap

**Scripts.** `limits-catalog-heap-filled-by-tiny-tables`

**Found by.** The review before the fixes began.

**How it showed.** Each table took 8 MB in every member, and about 30 of them killed all three.

**Cause.** The files of an attempt refer to a list of all bounds of the table's partitions and slices, and no limit counted it.

**Fix.** Those lists count towards [the catalog's limits](limits-metadata-kills-catalog.md), so the INSERT is refused with 53400. They were not made
shorter, because a position in them also decides a file's partition after its key is dropped.

**Test.** `CatalogMemoryLimitTest.theBoundsThatATablesFilesReferToCount`.
