# generate_series in a CASE or COALESCE repeated or dropped the rows that did not choose it

**Scripts.** None.

**Found by.** [A hunt in functions](functions-hunt.md), which left it as a lead.

**How it showed.** `SELECT CASE WHEN k = 1 THEN generate_series(1, 3) ELSE 0 END FROM t` gave every row three times, and with an empty series no row at all.

**Cause.** A series in the select list is joined to all rows, wherever it stands.

**Fix.** It is refused there with 0A000, as in PostgreSQL. A subquery inside the CASE may still have one.

**Test.** `vast` in `rare-forms.sql` of `ScriptsAgreeWithPostgresTest`.

**Cost.** A view that was created with such a query now fails when it is read.
