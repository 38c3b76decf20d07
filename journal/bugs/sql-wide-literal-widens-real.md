# A number such as 3.4e38 made a REAL a DOUBLE

**Scripts.** None. It is a sibling of `sql-real-in-list`, which [a hunt](functions-hunt.md) found.

**Found by.** [A hunt in functions](functions-hunt.md).

**How it showed.** For a REAL 0.1, `r IN (0.1, 3.4e38)` was false, and `coalesce(r, 3.4e38)` was 0.10000000149011612. So it was in CASE, UNION and VALUES, and with `1e-40`.

**Cause.** A literal that no DECIMAL holds is a DOUBLE, which wins against a REAL. In PostgreSQL it is a NUMERIC, which gives way.

**Fix.** `TypeCoercion.besideReals` makes it a REAL where there is one, and no true DOUBLE.

**Test.** `rare-forms.sql`, beside PostgreSQL.
