# Open: rank 2.
"""Wrong answer: ten rarely used forms give a value that PostgreSQL does not.

Promise: docs/sql.md: "a query means what it means in PostgreSQL with the C collation". None of these is among its differences.
Shown and cause, each confirmed in its effect and read from the code:
- DISTINCT ON drops the rows of a generate_series in the select list. SelectListGenerateSeries.call joins the series before it, and PostgreSQL expands it after.
- A constant INTERVAL among the keys of a ROLLUP is not NULL in the totals. GroupByBinder.bind leaves intervals out where it replaces constant keys.
- A correlated subquery gives -0.0 the result of 0.0. DecorrelatedPlan.joinDomain computes it once for outer values that are equal.
- extract(julian) of a TIMESTAMP has no fraction. DateTimeFieldFunctionSignatures.extract types it as whole.
- age across the year 1 is a year too long. DateTimeConstructorSignatures.monthOf counts a year 0.
- ILIKE with an upper-case ESCAPE takes the lower-case letter for the escape too. TextFunctionSignatures.like folds the escape.
- MSK is always +03, though it was +04 from 2011 to 2014. It is among SqlTimeZone.ABBREVIATIONS, which are fixed.
- json_build_object with a NULL argument gives NULL instead of its refusal. PgCatalogFunctions.anyArguments is strict.
- width_bucket accepts a count of zero, and bounds that are not finite. MathFunctionSignatures.bucket checks neither.
- Half of a surrogate pair in E'...' is stored as '?'. SqlLexer.escape does not check for it.
Fix: each at the place that is named. A refusal would do for any of them.
"""
from _sql import session
from harness import main


def reproduce():
    with session() as s:
        s.run('CREATE TABLE t (id int)', 'INSERT INTO t VALUES (1), (1)')
        s.control('SELECT count(*) FROM (SELECT id, generate_series(1, 3) FROM t) q', 6)
        s.gives_or_refuses('SELECT count(*) FROM (SELECT DISTINCT ON (id) id, generate_series(1, 3) FROM t ORDER BY id) q', 3)
        s.gives_or_refuses("SELECT INTERVAL '1 day', count(*) FROM t GROUP BY ROLLUP (1) ORDER BY grouping(INTERVAL '1 day')", ('1 day', 2), (None, 2))
        s.run('CREATE TABLE points (id int, y float8)', "INSERT INTO points VALUES (1, 0), (2, '-0')")
        s.gives_or_refuses('SELECT (SELECT round(max(atan2(y, -x))) FROM generate_series(1, 2) x) FROM points ORDER BY id', 3, -3)
        s.gives_or_refuses("SELECT extract(julian FROM TIMESTAMP '2024-01-01 18:00')", 2460311.75)
        s.gives_or_refuses("SELECT extract(year FROM age(TIMESTAMP '0001-03-01', TIMESTAMP '0001-01-01 BC'))", 1)
        s.gives_or_refuses("SELECT 'box' ILIKE 'box%' ESCAPE 'X'", 't')
        s.gives_or_refuses("SELECT TIMESTAMPTZ '2013-06-01 12:00 MSK'", '2013-06-01 08:00:00+00')
        s.gives_or_refuses("SELECT json_build_object('a', NULL)", '{"a" : null}')
        s.refuses('SELECT width_bucket(5, 0, 10, 0)')
        s.refuses("SELECT width_bucket(5, 'NaN'::float8, 10, 4)")
        s.refuses(r"SELECT E'a\ud83d'")


main(reproduce)
