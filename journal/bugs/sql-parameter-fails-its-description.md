# A statement with a parameter as a unit, a format or a window's number could not be prepared

**Scripts.** `sql-parameter-fails-its-description`, which holds now and has become a test.

**Found by.** A tester of parameters and drivers.

**How it showed.** PREPARE and Describe refused `date_trunc($1, at)`, `to_char(at, $1)`, `ntile($1)`, `ROWS $1 PRECEDING` and the like, so asyncpg could not run them.
And `price < $1 AND id < $1` failed for `1.5`.

**Cause.** A statement is described with NULLs, which these functions refuse while they are bound. And the binding that finds each parameter's first type read its value anew at each use.

**Fix.** While a statement is described, an example stands in for such a NULL (`ExampleConstants`). If a value does not fit one of its uses, the first types are found with NULLs, and the statement is bound with those.

**Test.** The statements on `scans` in `prepared.sql` of `ScriptsAgreeWithPostgresTest`.

**Cost.** A statement with a bad value for a parameter is bound twice before it fails.
