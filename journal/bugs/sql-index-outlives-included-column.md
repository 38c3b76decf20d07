# An index outlived a column of its INCLUDE list

**Found by.** A model that tested the core.

**How it showed.** After DROP COLUMN a unique index went on refusing rows. A plain one kept its name, so CREATE UNIQUE INDEX IF NOT EXISTS did nothing and duplicates were stored.

**Cause.** The list was skipped unread.

**Fix.** A key or an index records those columns, and goes with any of them. One that 0.6.0 stored has no such list.

**Test.** `keys.sql` of `ScriptsAgreeWithPostgresTest`.
