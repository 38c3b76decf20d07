# Open: rank 1.
"""Wrong answer: the date '240115' is read and stored as 5 January 2401.

Promise: docs/sql.md: "a query means what it means in PostgreSQL with the C collation", which reads six digits as YYMMDD.
Shown: casts, INSERT and COPY accept '240115' as 2401-01-05, and '991231' as 9912-03-01. The month '202411' and the day of the year
'2024015', which PostgreSQL refuses, become 2024-01-01 and 20240-01-05.
Cause: model/.../type/DateTimeTextFormat.java, MOMENT: the mark between year, month and day may be empty while month and day
may have one digit, so a run of digits of the wrong length is cut wherever the pattern happens to fit. The effect is confirmed, and the cause is read from the code.
Fix: require a mark in MOMENT, since COMPACT_DATE has dealt with eight digits before. Read six digits as PostgreSQL does, or refuse them.
"""
from _sql import session
from harness import main


def reproduce():
    with session() as s:
        s.control("SELECT '20240115'::date", '2024-01-15')
        s.gives_or_refuses("SELECT '240115'::date", '2024-01-15')
        s.gives_or_refuses("SELECT '991231 10:00'::timestamp", '1999-12-31 10:00:00')
        s.refuses("SELECT '202411'::date")
        s.refuses("SELECT '2024015'::date")
        s.run('CREATE TABLE shipments (shipped date)')
        if s.accepts("INSERT INTO shipments VALUES ('240115')"):
            s.gives('SELECT shipped FROM shipments', '2024-01-15')


main(reproduce)
