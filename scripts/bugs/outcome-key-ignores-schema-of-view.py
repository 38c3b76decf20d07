# Open: rank 3.
"""Lost data: a write that reads a view which calls `current_schema()`, and names all its tables with schemas other than public, counts as a repeat
if it is sent under a used key with another search path. It is acknowledged, and its other values are not stored.

Promise: P24, another write under a used key is 22023.
Cause: the search path is part of a key only if the statement's own text needs it.
Until it is fixed: give each search path a key of its own.
"""
from harness import cluster, expect, main


def reproduce():
    with cluster(workers=2) as c:
        s = c.session()
        s.run('CREATE SCHEMA a', 'CREATE SCHEMA b', 'CREATE TABLE a.log (name text)', 'CREATE VIEW a.here AS SELECT current_schema() AS name')
        s.run('SET search_path = a', "SET job_key = 'k'", 'INSERT INTO a.log TABLE a.here', 'SET search_path = b', "SET job_key = 'k'")
        told = s.outcome('INSERT INTO a.log TABLE a.here')
        expect('the other write gets 22023', str(told).startswith('22023'), f"told {told or 'success'}, and the table has {s.rows('TABLE a.log')}")


main(reproduce)
