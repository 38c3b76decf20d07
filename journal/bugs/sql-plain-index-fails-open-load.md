# CREATE INDEX failed an open load

**Scripts.** `sql-plain-index-fails-open-load`, `sql-plain-index-fails-open-load-of-keyed-table`

**Found by.** A model that tested the fixes of SQL.

**How it showed.** Another session's transaction, which had only inserted, got 40001.

**Cause.** [Recording such an index](sql-drop-index-removes-another-tables-key.md) gave the table a new layout version.

**Fix.** A change of nothing but plain indexes keeps the table's versions, and COMMIT gives a copy the indexes that others have made. An alteration therefore names the indexes that it was planned with, so that two at once lose none.
The first fix kept only the layout version, which helped only tables without keys. Its test had no key, and the script was not run again; a model that tested the fix did that.

**Test.** `PlainIndexTest`.
