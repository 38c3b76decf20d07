# Open: rank 2.
"""Wrong answer: date_trunc, date_bin and generate_series of DATEs ignore the session's zone, so their epochs and conversions are hours off.

Promise: docs/sql.md: "a query means what it means in PostgreSQL with the C collation". It says that "date_trunc of a DATE is a TIMESTAMP", and
nothing of the other two.
Shown: in Berlin, `extract(epoch FROM date_trunc('month', day))` is an hour later than in PostgreSQL, and `date_trunc('month', day) AT TIME ZONE 'UTC'`
converts in the opposite direction. A series of hours between two DATEs has 25 rows on the day that has 23 hours, not 24.
Cause: sql/.../typing/DateTimeFieldFunctionSignatures.java, truncate; FunctionArguments.moments; ValuesAndSeriesPlanner.times. Each widens a DATE to
TIMESTAMP, where PostgreSQL prefers TIMESTAMPTZ. The effect is confirmed, and the cause is read from the code.
Fix: widen to TIMESTAMPTZ in these three, now that the type exists.
"""
from _sql import session
from harness import main


def reproduce():
    with session() as s:
        s.run("SET TIME ZONE 'Europe/Berlin'", 'CREATE TABLE t (day date)', "INSERT INTO t VALUES ('2024-03-15')")
        s.control("SELECT extract(epoch FROM date_trunc('month', day::timestamptz)) FROM t", 1709247600)
        s.gives_or_refuses("SELECT extract(epoch FROM date_trunc('month', day)) FROM t", 1709247600)
        s.gives_or_refuses("SELECT (date_trunc('month', day) AT TIME ZONE 'UTC')::date FROM t", '2024-02-29')
        s.gives_or_refuses("SELECT count(*) FROM generate_series(DATE '2024-03-31', DATE '2024-04-01', INTERVAL '1 hour')", 24)
        s.gives_or_refuses("SELECT extract(epoch FROM date_bin('1 day', day, DATE '2024-01-01')) FROM t", 1710457200)


main(reproduce)
