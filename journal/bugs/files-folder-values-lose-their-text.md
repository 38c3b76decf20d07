# The folders `prefix=+49` and `release=1.10` gave numbers

**Scripts.** `files-folder-values-lose-their-text`

**Found by.** A model that tested external files.

**How it showed.** `import` stored 49 and 1.1.

**Cause.** It was enough that the parsed values were distinct.

**Fix.** A number must also be written as PostgreSQL or Spark would write it.

**Test.** `FileNamesAndValuesTest.aFoldersValueKeepsItsText`.
