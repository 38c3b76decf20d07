# Open: rank 3.
"""Broken promise: the order of jsonb, and a RANGE of days over a TIMESTAMPTZ in a zone whose clocks change, are refused with 0A000 even for the values that the release before got right.

Promise: a statement that gave PostgreSQL's answer goes on giving it.
Cause: both were refused because they were wrong for other values, and the engine has no right form for them. See journal/bugs/sql-sometimes-right-forms-refused.md.
Until it is fixed: take the value with ->> and cast it; write hours, or order by a TIMESTAMP.
"""
from _sql import session
from harness import main


def reproduce():
    with session() as s:
        s.gives("SELECT '2'::jsonb < '3'::jsonb", 't')
        s.run("SET TIME ZONE 'Europe/Berlin'")
        s.gives("SELECT count(*) OVER (ORDER BY t RANGE INTERVAL '1 day' PRECEDING) FROM (VALUES (TIMESTAMPTZ '2024-01-01'), ('2024-01-02')) v (t) ORDER BY t", 1, 2)


main(reproduce)
