# Open: rank 2.
"""Wrong answer: a declared batch that is resumed on a new connection gets another temporary table than its first parts used, if a part within BEGIN and COMMIT fills that with random() or drops its index, so it loses rows and stores others twice without an error.

Promise: P205, "Sent again from its start, an interrupted batch stores only what is missing". docs/job-keys.md says that
random() is read anew, but here parts of one batch publish from both readings, which no single sending could do.
Cause: the repeat of a transaction writes the table again if its sources and row count are
the same, even if its query is volatile. TransactionReplay.writeTemporaryTables skips a DROP INDEX, which names no table.
"""
from _session import failed
from harness import cluster, expect, main

SPLIT = ('CREATE TEMP TABLE x AS SELECT id, %s AS chosen FROM src', 'INSERT INTO @ SELECT id FROM x WHERE chosen',
         'INSERT INTO @ SELECT id FROM x WHERE NOT chosen')
INDEX = ('CREATE TEMP TABLE x (id int, kind int)', 'CREATE UNIQUE INDEX xi ON x (kind)', 'DROP INDEX xi',
         'INSERT INTO x SELECT id, 1 FROM src ON CONFLICT DO NOTHING', 'INSERT INTO @ SELECT id FROM x')
CASES = (('a', 'control: a split by id', (SPLIT[0] % 'id < 500', *SPLIT[1:]), 2),
         ('b', 'a random split', (SPLIT[0] % 'random() < 0.5', *SPLIT[1:]), 2),
         ('c', 'a dropped index', INDEX, 3))


def reproduce() -> None:
    with cluster(workers=2) as c:
        s = c.session()
        s.run('CREATE TABLE src AS SELECT id FROM generate_series(1, 1000) id')
        for name, what, parts, cut in CASES:
            s.run(f'CREATE TABLE {name} (id int)')
            for sent in (parts[:cut], parts):
                own = c.session()
                own.run('SET job_key_scope = batch', f"SET job_key = '{name}'")
                replies = [own.outcome(f"BEGIN; {part.replace('@', name)}; COMMIT") for part in sent]
                own.connection.close()
            got = s.rows(f'SELECT count(*), count(DISTINCT id) FROM {name}')
            expect(f'{what} stores each row once, or fails', got == [(1000, 1000)] or any(map(failed, replies)), f'rows and ids: {got}')


main(reproduce)
