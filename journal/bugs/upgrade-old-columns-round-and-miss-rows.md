# Columns of version 4 round new values, and compare as texts

**Found by.** A model that tested upgrades.

**How it showed.** A column that was declared a plain NUMERIC rounds to ten places. A WHERE on a CHAR(5) or a jsonb misses rows that it finds in a new table.

**Cause.** In version 4 those words meant NUMERIC(38, 10), VARCHAR(n) and TEXT, as its manual said, and it stored only the latter.

**What was tried.** Version 4 made two tables with the same rows, one with each set of words. It listed the same types for both. They gave the same answers to five
queries, before the upgrade and after it. Then the first was converted with ALTER TYPE, as a migration would have to do.

| | Before | Converted |
|---|---|---|
| The conversion, while a view uses the columns | | Fails with 0A000 |
| Two values of the CHAR(5) | `'AB'`, `'AB  '` | `'AB   '` twice |
| `c = 'AB'` | 1 row | 2 rows |
| `c LIKE '%B'` | 1 row | None |
| The jsonb in psycopg2 | A string | A dictionary |

These designs were then weighed, and none was built.

| Design | Why not |
|---|---|
| Convert every column of those three types, or refuse the statements whose result depends on it | It changes or stops the tables that were declared so. |
| Convert those whose CREATE TABLE is in the job history | It changes stored rows and the answers of working programs, as above, and could make two keys equal. The history has 55 hours at full load, so tables that were declared alike would get different types. |
| Relabel those without a rewrite, the CHAR(n) as a BPCHAR | It also depends on the history. The column would lose its length limit, and joins on it would move rows. A TEXT that was written since may not be JSON. |

**An error in place of the rounding** was tried next. A plain NUMERIC of version 5 has that rule already, so the same writes were sent to the recorded clusters of both versions.

| Written | Version 4's column | Under the rule, even with 16 places |
|---|---|---|
| A price, a third of it, or a DOUBLE of 1/3 | Stored | Stored |
| A price times two rates of nine places | Rounded | 22003 |
| A DOUBLE of 1/3000 | Rounded | 22003 |
| A COPY of `0.30000000000000004` | Rounded | Fails |

The rule could only go by the type, so these ordinary loads would also stop on each column that was declared NUMERIC(38, 10), where rounding is right. The manuals of versions 4 and 6 promise it for both.
An error for a missed row has the same flaw: `'AB  ' = 'AB'` is rightly false in a VARCHAR(5), and two spellings of a document rightly differ in a TEXT.

**What is left.** No rule on the stored table can be right for both tables, so a complete fix is not possible. One for the tables that the job history still knows is possible,
at the price of an upgrade that changes rows. `ALTER COLUMN ... TYPE` lets the owner make that choice.

**The end.** The stored table holds no evidence, so this is a limit and no longer a bug. An upgrade from version 4 now records where it came from, and `stowage upgrade` lists every column
that has one of the three stored types. Listing every TEXT would hide the others, so those are listed only if a bound of their values starts like a document.
A cluster that an earlier release took from version 4 has no record of that, and gets no list.

**Test.** `RecordedClustersTest`.
