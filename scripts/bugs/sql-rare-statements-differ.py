# Open: rank 3.
"""Broken promise: a view of a decimal constant cannot be replaced by one with more digits, grouping sets refuse a huge DOUBLE beside its own cast, and DROP TABLE IF EXISTS passes over a table of pg_catalog in its list.

Promise: docs/sql.md: a query means what it means in PostgreSQL.
Cause: see journal/bugs/sql-rare-statements-differ.md.
"""
from _sql import session
from harness import expect_equal, main


def reproduce():
    with session() as s:
        s.run('CREATE VIEW v AS SELECT 1.5 AS x', 'CREATE TABLE h (x float8)', 'INSERT INTO h VALUES (1e20)', 'CREATE TABLE t (k int)')
        expect_equal('the view is replaced', s.outcome('CREATE OR REPLACE VIEW v AS SELECT 12.125 AS x'), None)
        s.gives('SELECT count(*) FROM h GROUP BY GROUPING SETS ((x), (x::float8))', 1, 1)
        s.refuses('DROP TABLE IF EXISTS t, pg_type')


main(reproduce)
