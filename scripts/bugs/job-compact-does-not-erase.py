# Open: rank 2.
"""Broken promise: after DELETE and ALTER TABLE ... COMPACT, the deleted rows can stay on the workers' disks for good.

Promise: docs/changing-rows.md: "Deleted rows stay on disk until their file is compacted. ... `ALTER TABLE t COMPACT` does it at once, for instance
when rows must really be erased."
Shown: a row with a recognizable value is deleted, the table is compacted, and the workers' files are searched for the value.
1. The table has a second layout that lags, and the row is among the newer ones. COMPACT succeeds, but merges the older files instead.
2. The table is the partner of a stored join. The join is stale from then on, but keeps its files, with the row, until somebody refreshes or drops it.
Cause (read from the code): 1. catalog/table/CompactionFileSelector.java, select, takes only the one group of equally covered files that has the
most files to merge, and the statement does not go on with the others. 2. catalog/table/SecondLayoutChanges.java, afterRowChange, empties only
the layouts of the changed table itself, and COMPACT does not look at other tables' stored joins.
Fix: let COMPACT run until no file has deleted rows, and drop the files of a stored join when either of its tables loses rows.
"""
import pathlib
import time

from harness import cluster, expect, main

FILL = 'SELECT i AS k, i % 50 AS j, md5(i::text) AS name FROM generate_series({}, {}) g(i)'


def files_with(c, secret):
    found = []
    for path in pathlib.Path(c.dir).glob('worker-*/**/*'):
        try:
            if path.is_file() and secret.encode() in path.read_bytes():
                found.append(path.name)
        except FileNotFoundError:
            pass
    return found


def reproduce():
    secrets = {'plain': 'Qx7Lw9Zr2Vb5', 'lagging': 'Hm3Tk8Yp6Nc1', 'partner': 'Jd4Gs0Fu9Xe7'}
    with cluster(layout_budget=0) as c:
        s = c.session()
        for table in secrets:
            s.run(f'CREATE TABLE {table} PARTITIONED BY HASH (k) AS {FILL.format(1, 2000)}', f'INSERT INTO {table} {FILL.format(2001, 4000)}')
        s.run('ALTER TABLE lagging ADD LAYOUT by_j (j) PARTITIONED BY HASH (j)')
        for table, secret in secrets.items():
            s.run(f"INSERT INTO {table} {FILL.format(4001, 6000)} UNION ALL SELECT 0, 0, '{secret}'")
        s.run('CREATE TABLE orders AS SELECT i AS customer, i % 7 AS depot FROM generate_series(0, 999) g(i)',
              'ALTER TABLE orders ADD LAYOUT named (depot, name) JOIN partner ON customer = partner.k PARTITIONED BY HASH (depot)')
        expect('control: the values can be found on disk at first', all(files_with(c, secret) for secret in secrets.values()))
        for table in secrets:
            s.run(f'DELETE FROM {table} WHERE k = 0', f'ALTER TABLE {table} COMPACT')
        deadline = time.time() + 30
        while time.time() < deadline and any(files_with(c, secret) for secret in secrets.values()):
            time.sleep(1)
        for table, what in ('plain', 'control: a table by itself'), ('lagging', 'a table whose layout lags'), ('partner', 'the partner of a stored join'):
            left = files_with(c, secrets[table])
            expect(f'{what} has been erased', not left, f'the value is still in {left}')


main(reproduce)
