# A late key failed a valid query

**Scripts.** `external-json-late-key-refused`

**Found by.** A model that tested external files.

**How it showed.** The error was 42804, with advice about CSV.

**Cause.** Each key was checked as if it were a whole file.

**Fix.** An unknown key has the job planned again, or is ignored with `columns`.

**Test.** `FileNamesAndValuesTest.aLateKeyIsAColumnOfItsOwn`.
