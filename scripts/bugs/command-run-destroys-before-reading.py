# Open: rank 1.
"""Lost data: `stowage run` moves a statement that saves a table's rows behind later statements of its file that destroy them.

Promise: docs/commands.md, "A night ends as if its jobs had run in the order given". The exception that follows there, for a job
that is listed before the one that creates its input, is meant for files in no particular order. It is applied within one file too,
and to tables that exist and hold the only copy of their rows.
Shown: every job is reported done, the exit code is 0, and the old rows exist nowhere.
1. `CREATE TABLE backup AS SELECT * FROM t; CREATE OR REPLACE TABLE t AS ...`. The backup gets the new rows.
2. `INSERT INTO archive SELECT * FROM t; DROP TABLE t; CREATE TABLE t (...)`. The INSERT reads the new, empty table.
3. `INSERT INTO archive SELECT * FROM t; CREATE TABLE IF NOT EXISTS t (...); TRUNCATE t`. No job creates or replaces t here.
4. `INSERT INTO archive SELECT * FROM raw.t; CREATE TABLE stage.t ...; DELETE FROM raw.t`, in a night of which any file sets a
   search_path. No job creates or replaces raw.t, but the two tables count as one, so the DELETE runs first.
Cause (confirmed): cli/.../night/JobDependencyGraph.java. The method source gives an early reader the table's *last* writer, whatever that
does, if finalWriterOf finds that the first one is any CREATE. For 4, ScriptObjectUse.comparable drops even a schema that is spelled out.
Fix: never reorder the statements of one file. Across files, do not let a reader wait for a DROP, DELETE or TRUNCATE of a table, or
refuse the night as ambiguous. Do not reorder on a match of local names alone.
"""
from _session import column, said, script
from harness import cluster, expect, main

SAVE = 'INSERT INTO archive SELECT * FROM t;'
CASES = {
    'control: an INSERT and a TRUNCATE': [f'{SAVE} TRUNCATE t;'],
    'a backup before CREATE OR REPLACE': ['CREATE OR REPLACE TABLE archive AS SELECT * FROM t; CREATE OR REPLACE TABLE t AS SELECT 9 AS k;'],
    'an INSERT before DROP and CREATE': [f'{SAVE} DROP TABLE t; CREATE TABLE t (k int);'],
    'an INSERT before CREATE IF NOT EXISTS and TRUNCATE': [f'{SAVE} CREATE TABLE IF NOT EXISTS t (k int); TRUNCATE t;'],
    'a table of the same name in another schema': ['INSERT INTO public.archive SELECT * FROM public.t;',
                                                   'SET search_path = stage; CREATE TABLE t (k int);', 'DELETE FROM public.t;'],
}


def reproduce():
    with cluster() as c:
        s = c.session()
        s.run('CREATE SCHEMA stage')
        for what, texts in CASES.items():
            s.run('CREATE OR REPLACE TABLE t AS SELECT 1 AS k', 'CREATE OR REPLACE TABLE archive (k int)')
            result = c.stowage('run', *[script(c, f'{i}.sql', text) for i, text in enumerate(texts)], check=False)
            saved, left = column(s, 'SELECT k FROM archive'), column(s, 'SELECT k FROM t')
            expect(what, saved == [1] or (result.returncode != 0 and left == [1] and 'control' not in what),
                   f'the archive has {saved} and the table {left} after {said(result)}')


main(reproduce)
