# Stored SQL meant something else after a change of columns

**Scripts.** `sql-view-of-whole-row-keeps-old-columns`, `sql-added-column-captures-functions-parameter`, `sql-default-stays-rounded-after-alter-type`

**Found by.** A model that tested SQL against PostgreSQL.

**How it showed.** `to_jsonb(t)` in a view lacked new columns. A new column captured a parameter of a function with RETURN. A DEFAULT stayed rounded after its column had gained places.

**Cause.** A view saw only the columns that it knew, and a function all present ones. A constant DEFAULT was stored as its column had rounded it.

**Fix.** A source's whole row has the present columns. A function with RETURN records its tables' columns, and does not see a later one whose name its text uses. A DEFAULT that is rounded is kept as written too. Functions and DEFAULTs of earlier releases have no such record.

**Test.** `stored-sql.sql` of `ScriptsAgreeWithPostgresTest`.
