# jsonb was compared and joined as text

**Scripts.** `sql-jsonb-acts-as-text`

**Found by.** The review before the fixes began.

**How it showed.** `-> 'weight' > '9'` missed 10, and `||` stuck two documents together.

**Cause.** The binder forgot that an expression was jsonb.

**Fix.** `TypeDetail` remembers it. Equality, GROUP BY and DISTINCT use `JSON_KEY`, under which 10 is 10.0. `||` is refused, and so was the order [at first](sql-sometimes-right-forms-refused.md).

**Test.** `patterns.sql` of `ScriptsAgreeWithPostgresTest`; `errors.txt`.
