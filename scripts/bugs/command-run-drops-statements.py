# Open: rank 1.
"""Lost data: `stowage run` silently drops EXECUTE, ROLLBACK TO and other statements, reports success, and exits with 0.

Promise: docs/commands.md, "A night ends as if its jobs had run in the order given".
Shown: each night must end as its file does in PostgreSQL, or be refused before anything has run.
1. PREPARE and EXECUTE of an INSERT are left out. The TRUNCATE after them is run, so the rows are lost.
2. A DELETE that ROLLBACK TO undoes is published.
3. SET LOCAL search_path holds beyond its COMMIT, and a later DELETE empties the table of the wrong schema.
4. DISCARD ALL is left out, with the same result. `SELECT set_config('search_path', ...)` fails with 42883, since it is sent within a COPY, and the
   DELETE after it is run all the same, on the table of the wrong schema.
Cause (confirmed): cli/.../night/ScriptJob.java, allIn, has no last `else`. What it does not list is skipped, and every SET is kept to the end of the file.
Fix: refuse every statement that a night cannot honour, before anything runs.
"""
from _session import column, said, script
from harness import cluster, expect, main

CASES = {
    'control: plain statements': 'SET search_path = other; DELETE FROM t; RESET ALL; INSERT INTO archive SELECT * FROM t;',
    'EXECUTE': 'PREPARE save AS INSERT INTO archive SELECT * FROM t; EXECUTE save; TRUNCATE t;',
    'ROLLBACK TO': 'BEGIN; SAVEPOINT trial; DELETE FROM t; ROLLBACK TO trial; COMMIT;',
    'SET LOCAL': 'BEGIN; SET LOCAL search_path = other; INSERT INTO public.archive SELECT * FROM t WHERE k < 0; COMMIT; DELETE FROM t;',
    'DISCARD ALL': 'SET search_path = other; DISCARD ALL; DELETE FROM t;',
    'set_config': "SELECT set_config('search_path', 'other', false); DELETE FROM t;",
}
# The rows of t, other.t and archive afterwards, as PostgreSQL leaves them.
WANTED = {'control: plain statements': ([1], [], [1]), 'EXECUTE': ([], [2], [1]), 'ROLLBACK TO': ([1], [2], []),
          'SET LOCAL': ([], [2], []), 'DISCARD ALL': ([], [2], []), 'set_config': ([1], [], [])}
UNTOUCHED = ([1], [2], [])


def reproduce():
    with cluster() as c:
        s = c.session()
        s.run('CREATE SCHEMA other')
        for what, text in CASES.items():
            s.run('CREATE OR REPLACE TABLE t AS SELECT 1 AS k', 'CREATE OR REPLACE TABLE other.t AS SELECT 2 AS k',
                  'CREATE OR REPLACE TABLE archive (k int)')
            result = c.stowage('run', script(c, 'night.sql', text), check=False)
            got = tuple(column(s, f'SELECT k FROM {table}') for table in ('t', 'other.t', 'archive'))
            expect(what, got == WANTED[what] or (result.returncode != 0 and got == UNTOUCHED and 'control' not in what),
                   f't, other.t and archive are {got}, wanted {WANTED[what]}, after {said(result)}')


main(reproduce)
