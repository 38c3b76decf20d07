# A declared column was read as NULL although the files had it

**Scripts.** `external-declared-columns-read-as-null`

**Found by.** The review before the fixes began.

**How it showed.** With all types declared and more than 32 files, a third column of two files, and a column spelled `ID`, were NULL.

**Cause.** Only 32 files were opened, and a name that none of them had was passed over.

**Fix.** Planning goes on through the other files, the newest name first, until every declared name has been found. Otherwise it is 42703.

**Test.** `ReadCsvTest.aDeclaredColumnThatNoSampledFileHasIsLookedFor`

**Cost.** A rare or misspelled column makes planning open more files.
