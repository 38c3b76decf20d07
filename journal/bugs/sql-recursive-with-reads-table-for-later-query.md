# WITH RECURSIVE read a table in place of a later query

**Scripts.** `sql-recursive-with-reads-table-for-later-query`

**Found by.** A model that tested SQL against PostgreSQL.

**How it showed.** A recursion followed closed roads, because `roads` was defined after it.

**Cause.** Names entered the scope one by one, also under RECURSIVE.

**Fix.** `WithQueryNames` declares them all first, and orders the queries by what they read. A cycle gets 0A000, as in PostgreSQL.

**Test.** `guards.sql` of `ScriptsAgreeWithPostgresTest`.
