# Open: rank 2.
"""Wrong answer: a query of pg_catalog or information_schema accepts ungrouped columns and pairs them with other rows' counts, and compares REALs wrongly.

Promise: docs/guarantees.md, promise 1, and the brief's PostgreSQL dialect. A job gives PostgreSQL's answer to each of these.
Shown: 1. `SELECT table_name, count(*) FROM information_schema.columns`, with the GROUP BY forgotten, says that table a has three columns. It has one. PostgreSQL and
jobs refuse such a query with 42803. HAVING takes an arbitrary row's value likewise.
2. `0.1::real = 0.1` and `16777217::real = 16777217` are true in a query of the catalogs, and false in PostgreSQL and in jobs.
Cause (read from the code): sql/.../interpreter/DeferredCalls.java, grouped, reads an ungrouped column from the group's first row, and nothing checks it.
PredicateInterpreter.compare unifies its operands as for a CASE, which makes both REAL.
Fix: refuse columns that are neither grouped nor determined by a grouped oid. Widen to DOUBLE, as the binder does.
"""
from harness import cluster, expect, expect_equal, main

COLUMNS = "FROM information_schema.columns WHERE table_name IN ('a', 'b')"


def reproduce():
    with cluster() as c:
        s = c.session()
        s.run('CREATE TABLE a AS SELECT 1 AS x', 'CREATE TABLE b AS SELECT 1 AS y, 2 AS z')
        expect_equal('control: with GROUP BY', s.outcome(f'SELECT table_name, count(*) {COLUMNS} GROUP BY table_name ORDER BY 1'), [('a', 1), ('b', 2)])
        for query in [f'SELECT table_name, count(*) {COLUMNS}', f'SELECT table_name, count(*) {COLUMNS} GROUP BY table_schema',
                      f"SELECT count(*) {COLUMNS} GROUP BY table_schema HAVING table_name = 'a'"]:
            got = s.outcome(query)
            expect(f'{query} is refused', str(got).startswith(('42803', '0A000')), f'got {got}')
        reals = 'SELECT 0.1::real = 0.1, 16777217::real = 16777217 FROM {} LIMIT 1'.format
        expect_equal('control: REALs in a job', s.outcome(reals('a')), [(False, False)])
        got = s.outcome(reals('pg_class'))
        expect('REALs in a query of the catalogs', got == [(False, False)] or str(got).startswith('0A000'), f'got {got}')


main(reproduce)
