# Open: rank 1.
"""Wrong answer: the SQL standard's forms of an INTERVAL are read as seconds, so INTERVAL '1 12:00:00' is twelve hours and a second.

Promise: docs/sql.md: "a query means what it means in PostgreSQL with the C collation".
Shown: '30 00:00:00' is 30 seconds instead of 30 days, so `DELETE ... WHERE at < t - INTERVAL '30 00:00:00'` deletes rows that it
should keep. '1-6' is minus five seconds instead of a year and a half, and '1:02.5' is an hour too long.
Cause: sql/.../typing/IntervalParser.java, add: every number without a unit counts as seconds wherever it stands, and
the parts are summed without a check of what follows or repeats. The effect is confirmed, and the cause is read from the code.
Fix: a number without a unit is days before a time, and seconds only as the last part. Read or refuse the forms Y-M and M:S.F, and refuse
a field that is given twice or is out of range.
"""
from _sql import session
from harness import main


def reproduce():
    with session() as s:
        s.control("SELECT extract(epoch FROM INTERVAL '1 day 12:00:00'), extract(epoch FROM INTERVAL '90')", (129600, 90))
        s.gives_or_refuses("SELECT extract(epoch FROM INTERVAL '1 12:00:00')", 129600)
        s.gives_or_refuses("SELECT extract(epoch FROM INTERVAL '1 2' HOUR)", 93600)
        s.gives_or_refuses("SELECT DATE '2024-01-01' + INTERVAL '1-6'", '2025-07-01 00:00:00')
        s.gives_or_refuses("SELECT extract(epoch FROM INTERVAL '1:02.5')", 62.5)
        s.refuses("SELECT INTERVAL '123 11'")
        s.run('CREATE TABLE scans (at timestamp)', "INSERT INTO scans VALUES ('2024-01-01'), ('2024-03-30')")
        if s.accepts("DELETE FROM scans WHERE at < TIMESTAMP '2024-04-01' - INTERVAL '30 00:00:00'"):
            s.gives('SELECT at FROM scans', '2024-03-30 00:00:00')


main(reproduce)
