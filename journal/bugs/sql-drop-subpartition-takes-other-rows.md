# DROP SUBPARTITION dropped the rows of another value, or none of a CHAR(n)

**Scripts.** None; [a hunt](sql-hunt.md) found it.

**Found by.** [A hunt in SQL](sql-hunt.md).

**How it showed.** `DROP SUBPARTITION (1.52)` on a NUMERIC(4,1) dropped the rows of 1.5, and `(TIMESTAMP '2024-01-01 10:00')` on a DATE those of the whole day. `DROP SUBPARTITION ('DE')` on a CHAR(3)
succeeded and dropped nothing, which the fix for CHAR(n) had caused, and REPLACE failed with 23514. So it was with `'[1,2]'` for a jsonb.

**Cause.** The value was converted as for a write, which rounds, and then compared with the files' values byte by byte. Those are as clients see them, so a CHAR(n) has its padding.

**Fix.** `NamedSubpartition` compares as WHERE does, in the type that the expression has in SQL. A value that the key's type would round is refused with 22023. Nothing that is stored changes.

**Test.** `SessionStatementsTest.aSubpartitionIsNamedByAnyValueThatEqualsIt` and `aValueIsNotRoundedToAnotherSubpartition`.
