# Forms that were right for some values were refused for all

**Scripts.** `sql-sometimes-right-forms-refused`

**Found by.** [A second review of the fixes to SQL](sql-second-review.md).

**How it showed.** [The second review](sql-second-review.md) ran its statements on the release before too.

**Cause.** The fixes of their wrong answers were refusals, and these were wider than the bugs.

**Fix.**

- `sum` and `avg` with DISTINCT take INTERVALs with days. If `1 day` and `24 hours` are both among them, PostgreSQL shows either. Here the sum is equal to that, and is shown in as many days as it holds.
- A regular expression reads `\141` as octal unless it has so many groups.
- ILIKE takes any ESCAPE, a letter or a column too.
- A series may stand beside DISTINCT ON if it is a key of that or of ORDER BY, or if there is no ORDER BY. Only the form that was wrong is still refused.
- A jsonb has a key that sorts as it does (`JsonbSortKey`). That serves `<`, ORDER BY, windows, `greatest` and `least`. `min` and `max`, which PostgreSQL
  lacks for jsonb too, and the ordered aggregates are still refused. Queries of the catalogs had gone on comparing a jsonb as a text, and now use the key too.
- A RANGE's frame says how many days of which zone are in its distances, and `RangeFrameEdge` adds those by the calendar.

**Test.** `rare-forms.sql`, `json.sql` and `intervals.sql`, beside PostgreSQL. In `errors.txt` the refusal of a letter as ESCAPE is gone, and that of a series beside DISTINCT ON now has the ORDER BY that made it wrong.
The two refusals of a jsonb's order are gone from it too, and that of `max` has another message.

**Cost.** Plans have `WindowFrame.days` and the function `JSON_SORT_KEY`.
