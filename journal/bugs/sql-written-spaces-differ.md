# Trailing spaces of written values are kept where PostgreSQL cuts them

**Scripts.** None. [Real types](../real-types.md) closed what was open, and `stored-texts.sql` of `ScriptsAgreeWithPostgresTest` tests it.

**Found by.** A review of [the fix for parameters beside a CHAR(n)](sql-parameter-is-typed-at-each-use.md), and a review of the fixes to SQL.

**How it showed.**

- `INSERT INTO t (code, note) VALUES ($1, 'x'), ('x', $1)` with `'ab  '` stored the spaces in the TEXT `note`. In PostgreSQL the first row makes the parameter a CHAR, which loses them.
- `'ab   '` for a VARCHAR(2) fails with 22001, and so did a DEFAULT. PostgreSQL stores `ab`.

**Cause.** Writing a parameter to a CHAR(n) did not settle its type of text. A VARCHAR(n) is checked where rows are written, and nothing cuts a value before.

**Fix.** A parameter that is written to a CHAR(n) is read as a CHAR, and a DEFAULT is cut when it is declared. Other values for a VARCHAR(n) still fail, which is clear and stores nothing wrong.
That was not tried, for lack of time: a cut in every write would hide the order and partitioning of such a column from the planner.

**Test.** The writes to `padded` in `prepared.sql` of `ScriptsAgreeWithPostgresTest`, `ColumnConstraintsTest.aDefaultLosesTheSpacesByWhichItIsTooLong`, and the script for what is open.

**Cost.** Such a parameter is described as `bpchar`, as in PostgreSQL, and no longer as TEXT.
