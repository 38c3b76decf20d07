# The CSV that a COPY of no rows had written could not be read back

**Scripts.** `external-empty-csv-cannot-be-read`

**Found by.** A tester of external files.

**How it showed.** With `header => false` and all columns declared, the folder "does not exist" (58P01), and a single file lacked a column (42703).

**Cause.** Without a header the file is empty. The listing passed over it, and a declared column had to be in some file.

**Fix.** An empty file that has the name of a COPY's part is listed. If no file has a row, CSV without a header has whichever columns are declared.

**Test.** `ReadCsvTest.whatACopyOfNoRowsHasWrittenIsReadByItsDeclaredColumns`.

**Cost.** None.
