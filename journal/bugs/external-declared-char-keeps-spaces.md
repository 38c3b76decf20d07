# A column of files that was declared CHAR(n) matched no condition, and a NUMERIC showed 16 places

**Scripts.** None; [the hunt](external-hunt.md) found it.

**Found by.** [A hunt in external files](external-hunt.md).

**How it showed.** A CHAR(3) that COPY had written as CSV came back from `types => 'c CHAR(3)'` as a TEXT with trailing spaces, and so was not equal to `'a'`. A NUMERIC 1.5 came back as 1.5000000000000000.

**Cause.** The options kept only the type, and not what a table's column says besides.

**Fix.** The column is described as `CREATE TABLE` would. A CHAR(n) loses its trailing spaces as it is read, also from a folder's name, and a value that is too long fails with 22001.

**Test.** `ReadCsvTest.aDeclaredCharOrNumericIsWhatItIsInATable`

**Cost.** Such a column is copied once more. A task's `ExternalColumn` has the field `char_length`, which an older worker ignores.
