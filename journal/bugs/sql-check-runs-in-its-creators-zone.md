# Stored SQL was read in the wrong time zone

**Scripts.** `sql-check-runs-in-its-creators-zone`, `sql-function-reads-literal-in-creators-zone`

**Found by.** A model that tested SQL against PostgreSQL.

**How it showed.** A CHECK let in a row for which its writer found it false. A function whose body is a string read `'2025-01-01'` in its creator's zone.

**Cause.** A CHECK was bound wholly in its creator's zone, and every function had its literals read as a view's are. Two siblings: a computed DEFAULT read its literals in the writer's zone, and a CHECK's literal changed its type with its column.

**Fix.** `StatementBindingContext.withLiteralsIn` fixes only the literals, for views, CHECKs and bodies with RETURN. `StoredTimeLiterals` writes out a DEFAULT's instants when it is declared, and a condition's types before ALTER TYPE. A key is still computed in its creator's zone, since all writers must agree on it.

**Test.** `stored-sql.sql` of `ScriptsAgreeWithPostgresTest`.
