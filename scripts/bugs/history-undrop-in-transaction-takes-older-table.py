# Open: rank 3.
"""Wrong answer: UNDROP in the transaction that has renamed and dropped a table brings back an older table of the new name, in silence.

Promise: docs/history.md: UNDROP "brings back the last of your tables that was dropped under this name", works in transactions, and
finds "a table that one transaction has renamed and dropped under either name".
Cause (a guess): the refusal of an UNDROP after a DROP of the same transaction goes only by the published name.
"""
from harness import cluster, expect, main

CASES = {
    'control: in two transactions': ['CREATE TABLE t AS SELECT 2 AS i', 'DROP TABLE t', 'UNDROP TABLE t'],
    'after a DROP': ['CREATE TABLE t AS SELECT 2 AS i', 'BEGIN; DROP TABLE t; UNDROP TABLE t; COMMIT'],
    'after a RENAME and a DROP': ['CREATE TABLE u AS SELECT 2 AS i', 'BEGIN; ALTER TABLE u RENAME TO t; DROP TABLE t; UNDROP TABLE t; COMMIT'],
}


def reproduce() -> None:
    with cluster(workers=2) as c:
        for number, (what, statements) in enumerate(CASES.items()):
            s = c.session()
            s.run(f'CREATE SCHEMA s{number}', f'SET search_path = s{number}', 'CREATE TABLE t AS SELECT 1 AS i', 'DROP TABLE t', *statements[:-1])
            got = s.outcome(statements[-1]) or s.rows('TABLE t')
            expect(f'{what}, UNDROP gives the last table or is refused', got == [(2,)] or isinstance(got, str), got)


main(reproduce)
