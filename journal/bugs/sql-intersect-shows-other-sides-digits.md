# Three NUMERICs had other digits than PostgreSQL's

**Scripts.** `sql-intersect-shows-other-sides-digits`, `sql-epoch-of-date-has-six-places`, `sql-constant-case-makes-plain-numeric`

**Found by.** A model that tested SQL against PostgreSQL.

**How it showed.** INTERSECT showed its second input's places, the epoch of a DATE had six, and a CASE with a constant condition made a plain NUMERIC column.

**Cause.** INTERSECT showed its group's key. Every epoch counted as fractional. A CASE was typed from all its branches.

**Fix.** INTERSECT shows a value of its first input. The epoch of a DATE is whole. A NUMERIC branch that is always taken keeps its type, unless the statement has parameters.

**Test.** `numeric-digits.sql` of `ScriptsAgreeWithPostgresTest`.
