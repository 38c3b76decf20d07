# USING, NULLIF, lists, arrays and parameters gave a value another type than PostgreSQL does

**Scripts.** None; [a hunt](sql-hunt.md) found them.

**Found by.** [A hunt in SQL](sql-hunt.md).

**How it showed, cause and fix.** Each gave other rows or values without an error.

- **ARRAY[...]** read a quoted string as the type of what was sought, so `day = ANY (ARRAY[at, '2024-01-01 10:00'])` held for that day. A number beside a REAL did not become one. The elements now take one type, as those of an IN list do.
- **USING** of a TEXT and a CHAR(n) kept the type of whichever side it showed, with or without the padding. It now has the type that COALESCE of both has.
- **NULLIF** gave its first argument as it was. It now gives it as it was compared: a CHAR(n) against a TEXT is a TEXT, and a VARCHAR against a CHAR(n) is a CHAR.
- **A VARCHAR in a list of two or more CHARs**, and a quoted string after CASE, ignored their trailing spaces. PostgreSQL compares both as TEXT.
- **A parameter that is declared as CHAR** counted as a VARCHAR, which had only been listed as a difference. It is now a CHAR.

**Test.** `char.sql` and `rare-forms.sql`, beside PostgreSQL. `PgCatalogTest` now also passes a CHAR parameter through a job's record.

**Cost.** A job's record spells the type of a CHAR parameter in a new way, which an older coordinator reads as TEXT, as it did before.
