# Open: rank 2.
"""Broken promise: SUBPARTITIONED BY cannot be used while the search_path begins with any schema but public.

Promise: docs/changing-tables.md and docs/schemas-and-transactions.md describe both features without such a limit.
Shown: after `SET search_path = sales`, CREATE TABLE, CREATE TABLE AS and ALTER TABLE SET with SUBPARTITIONED BY fail with 42P01,
'table "sales.subpartitioned" does not exist'. No such table was named.
Cause (confirmed): sql/.../bind/SubpartitioningBinder.java binds the expression as `SELECT expression FROM subpartitioned`, and makes that
name by SqlToken.synthetic from one of the statement's tokens, which carries the session's NameResolution along.
Fix: give the made-up name NameResolution.PUBLIC.
"""
from harness import cluster, expect_equal, main

LAYOUT = 'PARTITIONED BY HASH (k) SUBPARTITIONED BY (day)'


def reproduce():
    with cluster() as c:
        s = c.session()
        s.run('CREATE SCHEMA sales')
        expect_equal('control: with the usual path', s.outcome(f'CREATE TABLE sales.a (k int, day date) {LAYOUT}'), None)
        s.run('SET search_path = sales')
        for sql in (f'CREATE TABLE b (k int, day date) {LAYOUT}', f'CREATE TABLE c {LAYOUT} AS SELECT * FROM a', f'ALTER TABLE a SET {LAYOUT}'):
            expect_equal(sql, s.outcome(sql), None)


main(reproduce)
