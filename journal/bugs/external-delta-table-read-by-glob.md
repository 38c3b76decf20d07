# A Delta Lake table was read with its deleted rows when named by a glob or a partition

**Scripts.** `external-delta-table-read-by-glob`

**Found by.** The review before the fixes began.

**How it showed.** `sales/day=1` and `flat/part-*.parquet` gave the rows of removed files.

**Cause.** A log was seen only if it lay within the listed prefix.

**Fix.** Both listers also look for a log in each folder above, up to the location's own.

**Test.** `ReadParquetTest.aDeltaTableIsRefusedByAnySpelling` and `ImportFileListTest.aPartitionOfADeltaTableIsRefused`

**Cost.** Two requests for each folder above a URL, made side by side.
