# A parameter beside a CHAR(n) had another type than in PostgreSQL

**Scripts.** `sql-parameter-is-typed-at-each-use`, which is open for the second case. [A review](sql-last-review.md) found both.

**How it showed.**

- In `code = coalesce($1, code)` the parameter was described as TEXT. Since [a TEXT parameter keeps its spaces](sql-rare-types-differ.md), a driver that declared it as described no longer found the row of a padded value.
- `note = $1 OR code = $1` finds the CHAR(4) `ab` for an undeclared parameter with trailing spaces. In PostgreSQL the first use makes it a TEXT, which does not.

**Cause.** Only a comparison described a parameter as `bpchar`. And an undeclared parameter is bound as a quoted string is, anew at each use.

**Fix.** COALESCE, CASE and the others that give their operands one type describe it as `bpchar` too.
The second case has had no attempt: it needs the binder to carry a parameter's first type to its later uses, which touches every prepared statement.

**Test.** `parameterThatIsComparedWithCharIsDescribedAsOne` in `ScriptsAgreeWithPostgresTest`, which has gained a case. The script is expected to fail.
