"""Crash: an ordinary user fills the catalog's heap with a few transactions that she never commits.

Her empty tables have long comments. In each of a few connections she begins a transaction, changes their retention, drops them, and waits.

Promise: P43, one statement does not take a node down.
Cause: each transaction stored each table's whole definition, and no limit counted that.
"""
import time

from _security import login, users
from harness import cluster, expect, main

TABLES, COLUMNS, COMMENT, SESSIONS = 10, 10, 'x' * 60_000, 12


def reproduce() -> None:
    with cluster(workers=2, catalog_memory='200m') as c:
        admin = c.session()
        ann, mal = users(c, 'ann', 'mal')
        admin.run("ALTER USER mal SET max_stored_bytes = '1MB'")
        for table in range(TABLES):
            mal.run(f'CREATE TABLE t{table} ({", ".join(f"c{column} int" for column in range(COLUMNS))})',
                    *[f"COMMENT ON COLUMN t{table}.c{column} IS '{COMMENT}'" for column in range(COLUMNS)])
        sessions = [login(c, 'mal') for _ in range(SESSIONS)]
        for name, retention, label in (('first', 'DEFAULT', 'control: beside open drops'), ('second', "'0'", 'beside open drops with another retention')):
            ann.run(f'CREATE TABLE {name} AS SELECT 1 AS a', f'DROP TABLE {name}')
            for session in sessions:
                session.run('BEGIN')
                for table in range(TABLES):
                    session.outcome(f'ALTER TABLE t{table} SET RETENTION {retention}; DROP TABLE t{table}')
            time.sleep(6)
            (size,), = admin.rows('SELECT catalog_bytes FROM system.history_totals')
            if name == 'second':
                refusal = sessions[-1].outcome('COMMIT')
                expect('a transaction whose drops found no room is refused', str(refusal).startswith('53400'), refusal)
            for session in sessions:
                session.run('ROLLBACK')
            got = ann.outcome(f'UNDROP TABLE {name}') or ann.rows(f'TABLE {name}')
            expect(f'{label}, another user undrops her table', got == [(1,)], f'{got}; the history had {size:,} bytes of records')
        alone = mal.outcome("BEGIN; ALTER TABLE t0 SET RETENTION '0'; DROP TABLE t0; COMMIT")
        expect('the room is free again afterwards', alone is None, alone)


main(reproduce)
