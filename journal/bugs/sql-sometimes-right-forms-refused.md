# Forms that were right for some values were refused for all

**Scripts.** `sql-sometimes-right-forms-refused`, which is open for the last two below.

**How it showed.** [The second review](sql-second-review.md) ran its statements on the release before too.

**Cause.** The fixes of their wrong answers were refusals, and these were wider than the bugs.

**Fix.**

- `sum` and `avg` with DISTINCT take INTERVALs with days. If `1 day` and `24 hours` are both among them, PostgreSQL shows either. Here the sum is equal to that, and is shown in as many days as it holds.
- A regular expression reads `\141` as octal unless it has so many groups.
- ILIKE takes any ESCAPE, a letter or a column too.
- A series may stand beside DISTINCT ON if it is a key of that or of ORDER BY, or if there is no ORDER BY. Only the form that was wrong is still refused.

**Left.** The order of jsonb needs a sort key that the engine lacks, and a RANGE of days where the clocks change needs a frame whose width differs from row to row. No code was tried for either.

**Test.** `rare-forms.sql`, beside PostgreSQL. In `errors.txt` the refusal of a letter as ESCAPE is gone, and that of a series beside DISTINCT ON now has the ORDER BY that made it wrong.
