# A view of a function's whole row kept its former columns

**Found by.** A model that tested clients and keys.

**How it showed.** `to_jsonb(r) FROM f() r` had the old names, and lacked an added column.

**Cause.** Only a table's source had the present columns for its whole row.

**Fix.** A call's source has them too.

**Test.** `stored-sql.sql` of `ScriptsAgreeWithPostgresTest`.

**Cost.** None.
