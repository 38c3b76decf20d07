# A parameter beside a CHAR(n) had another type than in PostgreSQL

**Scripts.** `sql-parameter-is-typed-at-each-use`, for the second case. It holds now, and has become a test.

**Found by.** [A review](sql-last-review.md) of the fixes to SQL.

**How it showed.**

- In `code = coalesce($1, code)` the parameter was described as TEXT. Since [a TEXT parameter keeps its spaces](sql-rare-types-differ.md), a driver that declared it as described no longer found the row of a padded value.
- `note = $1 OR code = $1` found the CHAR(4) `ab` for an undeclared parameter with trailing spaces. In PostgreSQL the first use makes it a TEXT, which does not.

**Cause.** Only a comparison described a parameter as `bpchar`. And a statement was bound again with its parameters' first types only if those were not types of text.

**Fix.** COALESCE, CASE and the others that give their operands one type describe it as `bpchar` too. They and casts also tell a VARCHAR and a `name` from a TEXT, and the first of these four types holds for all later uses.
GROUP BY counts as read after HAVING and ORDER BY, as in PostgreSQL. `$1 IS NULL` settles nothing, so `$1 IS NULL OR code = $1`, which PostgreSQL refuses, finds what it found.
A `name` no longer gives way to a CHAR(n) in a list, a COALESCE or a UNION.

All 1,600 pairs of 40 uses of one parameter with trailing spaces were run beside PostgreSQL 15, with 18 further queries and writes. Before, 514 of those that PostgreSQL accepts ended otherwise, and now none does.

**Test.** The statements on `codes` in `prepared.sql`, `parameterThatIsComparedWithCharIsDescribedAsOne` and `isNullLeavesAParameterToItsLaterUses`, all in `ScriptsAgreeWithPostgresTest`.

**Cost.** A statement with an undeclared parameter that is read as a CHAR, a VARCHAR or a `name` is bound twice. `$1::varchar`, `$1::char(4)` and `$1::name` are described with these types, as in PostgreSQL, and no longer as TEXT.
