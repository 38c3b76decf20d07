# A small Parquet file with a long repeated text filled the heap

**Scripts.** None. [Our own walk of pages](external-short-chunk-hangs-workers.md) caused it.

**Found by.** [A review of the fixes to external files](external-review.md).

**How it showed.** A sound file of 23 kB, with one text of 500 kB in 8,000 rows, ran a heap of 1 GB out of memory. 9b87dbd5 reads it.

**Cause.** Rows of one dictionary entry were recognized by the identity of their arrays, but the library copies the entry for each.

**Fix.** They are recognized by their index in the dictionary.

**Test.** `DamagedFilesTest.aLongValueOfADictionaryIsNotCopiedForEachRow`
