# The recorded name of a plain index failed other statements

**Scripts.** `sql-plain-index-blocks-other-statements`

**Found by.** A model that tried to break the fixes.

**How it showed.** DROP INDEX was ambiguous after a CLONE, or after IF NOT EXISTS on a second table. A foreign key could not be named like an index.

**Cause.** [The fix for DROP INDEX](sql-drop-index-removes-another-tables-key.md) treated the name as that of any constraint.

**Fix.** It collides only with keys and other indexes. Several tables with one name are ambiguous only if one of them has it for a key. Still open is `sql-plain-index-fails-open-load`: recording the name fails another session's open load with 40001.

**Test.** `stored-sql.sql` of `ScriptsAgreeWithPostgresTest`.
