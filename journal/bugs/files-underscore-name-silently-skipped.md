# `_late.csv` was silently left out

**Scripts.** `files-underscore-name-silently-skipped`

**Found by.** A model that tested external files.

**How it showed.** Even `{early,_late}.csv` did not read it.

**Cause.** Hidden names were dropped before the glob was looked at.

**Fix.** A glob that spells out a file's underscore reads it. Otherwise it is passed over as the manual says, and EXPLAIN and `import` name it.

**Cost.** An import of Parquet or JSON Lines by the workers lists its files once more.

**Test.** `FileNamesAndValuesTest.anUnderscoreHidesAFileOnlyIfItIsNotSpelledOut`.
