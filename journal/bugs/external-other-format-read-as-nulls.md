# A file that was no CSV was read as rows of NULLs, or as none

**Scripts.** None; it is a sibling of [the gzip file whose rest was ignored](external-gzip-rest-ignored.md).

**Found by.** [A second review of the fixes to external files](external-review.md#a-second-review).

**How it showed.** A gzip file that was cut off after its first byte counted as a header without rows. And only planning looked for other formats, which opens just 32 files if all columns are declared.

**Cause.** Nearly any bytes parse as CSV, and a file that lacks a column gives NULL.

**Fix.** Whoever reads a file's header checks its format, and refuses the mere start of a compressed file.

**Test.** `DamagedFilesTest.aWorkerTakesNoOtherFormatForCsv`
