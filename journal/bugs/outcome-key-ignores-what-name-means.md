# A write was acknowledged although its name had come to mean another table

**Scripts.** `outcome-key-ignores-what-name-means`

**Found by.** A model that tested clients.

**How it showed.** A new `stage.b` hid `public.b`, and the keyed INSERT was skipped.

**Cause.** A key stands for the search path, and not for what the names meant.

**Fix.** If a written name means another table than it did, and both exist, the answer is the 40003 that says that the job has been committed. 22023 would advise a new key for the same text.

**Test.** `KeyOutcomesTest.aRepeatWritesNothingThoughItsNamesHaveComeToMeanOtherTables`
