# The code `F` became false

**Scripts.** `csv-letters-and-versions-lose-their-text`

**Found by.** A model that tested external files.

**How it showed.** A column with only that code was BOOLEAN.

**Cause.** `T` and `F` counted as truths in any case.

**Fix.** Only `t` and `f` do, as PostgreSQL writes them. The script also wanted 1.1 and 1.10 kept apart. Nothing tells them from prices, so they stay numbers.

**Test.** `CsvColumnReadingsTest`.
