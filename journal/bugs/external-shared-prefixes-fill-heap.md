# A page of a few kilobytes decoded to more than the heap

**Scripts.** None.

**Found by.** [A review of the fixes to external files](external-review.md).

**How it showed.** A file of 5 kB in the encoding DELTA_BYTE_ARRAY took all of a heap of 1 GB before its read failed.

**Cause.** Each value repeats a prefix of the one before, and no header counts those bytes.

**Fix.** `ParquetSharedPrefixes` adds them up before the page is decoded, and the limit on a page applies to the sum: 54000.

**Test.** `DamagedFilesTest.aPageThatSharedPrefixesMakeHugeIsNotDecoded`

**Cost.** Such pages are decompressed twice. The limit is for each page: readers do not yet take turns by these bytes, so many columns of such pages can still fail a task for lack of memory.
