# A data file that an Iceberg table listed twice got the deletes of only one entry

**Scripts.** None; it was found by attacking [the equality deletes](external-iceberg-equality-deletes.md).

**Found by.** [A second review of the fixes to external files](external-review.md#a-second-review).

**How it showed.** A file of five rows was appended, two were deleted by key, and the file was appended again. The table had 10 rows, and not 8.

**Cause.** Planned files were remembered by their URL, but the deletes that apply depend on when an entry was added.

**Fix.** They are remembered by their entry in the manifest.

**Test.** `IcebergReadTest.aFileThatIsAppendedAgainHasItsDeletedRowsAgain`
