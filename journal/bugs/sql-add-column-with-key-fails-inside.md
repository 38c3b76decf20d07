# ADD COLUMN with a key ended in an internal error

**Found by.** A model that tested the fixes of keys and SQL.

**How it showed.** `ALTER TABLE t ADD c int UNIQUE` got XX000.

**Cause.** Our own test for a change of only plain indexes laid the new keys over the old columns. It was not so at d6fb2cd8.

**Fix.** The columns are compared first.

**Test.** `keys.sql` of `ScriptsAgreeWithPostgresTest`.
