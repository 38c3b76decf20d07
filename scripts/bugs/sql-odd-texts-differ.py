# Open: rank 2, in forms that hardly anybody writes.
"""Wrong answer: casts to "char" and of negative numbers to oid, half a microsecond in an INTERVAL's clock time, MSK and EST5EDT before 1900, and the spaces around a whole json under #> '{}' give other values than in PostgreSQL, and a DATE or TIMESTAMP ignores a word that only looks like a zone.

Promise: docs/sql.md: a query means what it means in PostgreSQL.
Cause: each has its own; see journal/bugs/sql-odd-texts-differ.md.
"""
from _sql import session
from harness import main


def reproduce():
    with session() as s:
        s.gives_or_refuses('SELECT \'abc\'::"char", 65::"char"', ('a', 'A'))
        s.gives_or_refuses('SELECT (-1)::oid::text', '4294967295')
        s.gives_or_refuses("SELECT INTERVAL '00:00:00.0000015'::text", '00:00:00.000002')
        s.gives_or_refuses("SELECT TIMESTAMPTZ '1800-01-01 00:00 MSK'", '1799-12-31 21:00:00+00')
        s.gives_or_refuses("SELECT TIMESTAMP '1800-01-01' AT TIME ZONE 'EST5EDT'", '1800-01-01 05:00:00+00')
        s.gives_or_refuses("SELECT ' [1] '::json #> '{}'", '[1]')
        s.refuses("SELECT TIMESTAMP '2024-01-01 10:00 FOOT'")


main(reproduce)
