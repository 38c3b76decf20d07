# UPDATE, MERGE and DELETE took the padding of an outer join for a row

**Scripts.** `sql-change-takes-unmatched-row-for-a-row`

**Found by.** A model that tested SQL against PostgreSQL.

**How it showed.** `to_jsonb(c)` of a missing row was an object of nulls, and was stored so.

**Cause.** Only a SELECT was bound again once it had referred to a whole row.

**Fix.** `WholeRowReferences.bind` does that for changes of rows too.

**Test.** `whole-rows.sql` of `ScriptsAgreeWithPostgresTest`.
