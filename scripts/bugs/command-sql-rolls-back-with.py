# Open: rank 1.
"""Lost data: `stowage sql` reports a DELETE, UPDATE or MERGE that begins with WITH as done, and then rolls it back.

Promise: docs/guarantees.md, "Success | Published". docs/changing-rows.md gives `[WITH ...] DELETE`, `[WITH ...] UPDATE` and
`[WITH ...] MERGE` as the syntax of the three statements.
Shown: `stowage sql -c "WITH fresh AS (...) MERGE INTO t ..."` prints "Done (2 rows)" and exits with 0. The table is unchanged. A
file, a pipe and the shell go through the same code. `SELECT set_config('search_path', ..., false)`, with which dumps begin, is rolled
back in the same way, so that the statements after it write to the wrong schema.
Cause (confirmed): cli/.../shell/SqlScriptRunner.java, run, takes every statement whose first word is in QUERY_STARTS for a query.
The method stream wraps it in a transaction so that the driver fetches pages, and ends that with connection.rollback().
Fix: commit that transaction, and report the outcome only after the commit. A job key that was set just before must still name the write.
"""
from _session import column, said
from harness import cluster, expect, expect_equal, main


def reproduce():
    with cluster() as c:
        s = c.session()

        def check(what, sql, wanted):
            s.run('CREATE OR REPLACE TABLE t AS SELECT * FROM (VALUES (1), (2)) v (k)')
            result = c.stowage('sql', '-c', sql, check=False)
            got = column(s, 'SELECT k FROM t')
            expect(what, result.returncode == 0 and got == wanted, f'{said(result)}; the table has {got}, wanted {wanted}')

        check('control: a plain DELETE is published', 'DELETE FROM t WHERE k = 1', [2])
        check('WITH ... DELETE is published', 'WITH old AS (SELECT 1 AS k) DELETE FROM t WHERE k IN (SELECT k FROM old)', [2])
        check('WITH ... UPDATE is published', 'WITH d AS (SELECT 10 AS n) UPDATE t SET k = k + n FROM d', [11, 12])
        check('WITH ... MERGE is published',
              'WITH fresh AS (SELECT * FROM (VALUES (3), (4)) v (k)) '
              'MERGE INTO t USING fresh ON t.k = fresh.k WHEN NOT MATCHED THEN INSERT VALUES (fresh.k)', [1, 2, 3, 4])

        s.run('CREATE SCHEMA trial', 'CREATE TABLE trial.u (k int)', 'CREATE TABLE u (k int)')
        c.stowage('sql', '-c', "SELECT set_config('search_path', 'trial', false); INSERT INTO u VALUES (1)")
        expect_equal('set_config holds for the next statement: the rows of trial.u and public.u',
                     (column(s, 'SELECT k FROM trial.u'), column(s, 'SELECT k FROM public.u')), ([1], []))


main(reproduce)
