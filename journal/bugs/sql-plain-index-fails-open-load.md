# CREATE INDEX failed an open load

**Scripts.** `sql-plain-index-fails-open-load`

**Found by.** A model that tested the fixes of SQL.

**How it showed.** Another session's transaction, which had only inserted, got 40001.

**Cause.** [Recording such an index](sql-drop-index-removes-another-tables-key.md) gave the table a new layout version.

**Fix.** A change of nothing but plain indexes keeps that version. An alteration therefore names the indexes that it was planned with, so that two at once lose none.

**Test.** `PlainIndexTest`.
