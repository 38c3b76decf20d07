# Open: rank 2.
"""Broken promise: one user's tables with large metadata stop repair for the whole cluster, and take system.tables and pg_catalog away from everybody.

Promise: docs/guarantees.md, "A file that is down to one copy is copied at once", and docs/sql.md, beyond the limits of size "nothing else is harmed".
Shown: (1) A user has a range table with long bounds and 900 small files. A worker loses its disk. Nothing is repaired any more, also not in other
users' tables, and min_copies stays 2 for good. The coordinator's log repeats that a message is too large. The control is the same loss before that
table exists. (2) The user creates five empty tables with long DEFAULTs. From then on system.tables and pg_class fail with 54000 for every user.
By arithmetic, some hundreds of tables of 1,600 columns, or a few dozen with 10,000 long range bounds, reach the same size without ill will.
Cause (confirmed): catalog/.../state/CatalogState.java, repairs and summaries cut their replies at 1,000 items whatever their size. Each repair has its
file's interval in full, and each summary its whole Table. protocol/.../rpc/RpcMessageCodec.java refuses a reply of more than 64 MB, and
coordinator/.../repair/ReplicaRepairer.java, round asks for the same list again. FindLayoutsWithSameRouting is bounded in the same way only.
Fix: end every page at a number of bytes, as NamespaceReader.schemaObjectsAfter does, and bound the size of one table's definition.
"""
import shutil

from _store import files, kill, min_copies, wait_for
from harness import cluster, expect, main


def last_warning(c):
    with open(f'{c.dir}/logs/coordinator-0.log') as log:
        return [line.strip()[:200] for line in log if 'too large' in line and 'repair' in line][-1:]


def reproduce():
    with cluster(layout_budget=0, catalog_memory='1200m', coordinator_memory='1500m') as c:
        admin = c.session()
        admin.run('CREATE TABLE orders PARTITIONED BY HASH (k) AS SELECT k FROM generate_series(1, 1000) AS g (k)', "CREATE USER ana PASSWORD 'secret'")
        assert wait_for(lambda: min_copies(admin, 'orders') == 3, 30)
        orders = files(c, 'worker-0')

        def is_repaired_after_a_lost_disk():
            kill(c, 'worker-0')
            shutil.rmtree(f'{c.dir}/worker-0')
            c.stowage('up')
            return wait_for(lambda: orders <= files(c, 'worker-0'), 25)
        expect('a lost disk is repaired', is_repaired_after_a_lost_disk())

        ana = c.session(0, 'ana', 'secret')
        ana.outcome(f"CREATE TABLE long (k text, day int) PARTITIONED BY RANGE (k) BOUNDS ('{'b' * 40000}', '{'y' * 40000}') SUBPARTITIONED BY (day)")
        for first in range(0, 900, 150):
            ana.outcome(f"INSERT INTO long SELECT 'm', d FROM generate_series({first}, {first + 149}) AS g (d)")
        expect("a lost disk is repaired beside another user's table with long bounds", is_repaired_after_a_lost_disk(),
               f'no file of orders has been copied after 25 s: {last_warning(c)}')
        ana.outcome('DROP TABLE long')

        columns = ', '.join(f"c{i} text DEFAULT '{'x' * 1_500_000}'" for i in range(10))
        for i in range(5):
            ana.outcome(f'CREATE TABLE wide{i} ({columns})')
        for query in ['SELECT name FROM system.tables', "SELECT relname FROM pg_class WHERE relkind = 'r'"]:
            outcome = admin.outcome(query)
            expect(f'{query} still works', ('orders',) in outcome if isinstance(outcome, list) else False, outcome)


main(reproduce)
