# Open: rank 2.
"""Hang: renaming or dropping a schema of some thousand tables within a transaction stops the whole cluster, for minutes at 9,000.

Promise: docs/guarantees.md, "One statement does not take a node down". The brief's customer runs 9,000 jobs a night, so a night's schema
has about that many tables. psycopg2, JDBC without autocommit and dbt send every statement within a transaction, and any user may do this.
Shown: with 3,000 empty tables, ALTER SCHEMA RENAME by itself costs the catalog a fraction of a second of CPU. Between BEGIN and COMMIT it
costs many seconds, and so does the COMMIT of a DROP SCHEMA CASCADE. No other session gets an answer meanwhile. The time grows with the square
of the tables. With 9,000, the rename took 75 s of CPU against 0.9 s, and it and an unrelated SELECT both failed with 40003 after 90 s.
Cause (confirmed): catalog/.../schema/NamespaceEditor.rename and TransactionCommitter.brokenDependency call Namespace.viewsReading for every
table. That goes through keysAfter, which each time copies all the transaction's drafts into a new TreeSet, and walks over them and over every
definition in the cluster. It all happens while one entry of the Raft log is applied, so every member stalls, and again when it replays the log.
Fix: keep an index from a relation to the views that read it, or build one once for each command.
"""
import threading
import time

from _session import remembering_url
from harness import cluster, expect, main

TABLES, SENDERS = 3000, 12


def reproduce():
    with cluster() as c:
        remembering_url(c)
        s, bystander, catalog = c.session(), c.session(), c.nodes('catalog')[0]['pid']
        s.run('CREATE SCHEMA a', 'CREATE TABLE small AS SELECT 1 AS k')
        senders = [threading.Thread(target=c.session().run, args=[f'CREATE TABLE a.t{i} (k int)' for i in range(first, TABLES, SENDERS)])
                   for first in range(SENDERS)]
        for sender in senders:
            sender.start()
        for sender in senders:
            sender.join()

        def cpu_seconds():
            with open(f'/proc/{catalog}/stat') as stat:
                return sum(map(int, stat.read().rsplit(')', 1)[1].split()[11:13])) / 100

        def cost(*statements):
            """The catalog's CPU time for the statements, and the longest that another session's query took meanwhile."""
            before, longest = cpu_seconds(), 0
            work = threading.Thread(target=lambda: [s.outcome(sql) for sql in statements])
            work.start()
            while work.is_alive():
                start = time.monotonic()
                bystander.outcome('SELECT k FROM small')
                longest = max(longest, time.monotonic() - start)
                work.join(.2)
            return cpu_seconds() - before, longest

        alone, _ = cost('ALTER SCHEMA a RENAME TO b')
        expect('control: a rename by itself is quick', alone < 3, f'{alone:.1f} s of CPU')
        for statements in (['BEGIN', 'ALTER SCHEMA b RENAME TO c', 'ROLLBACK'], ['BEGIN', 'DROP SCHEMA b CASCADE', 'COMMIT']):
            cpu, longest = cost(*statements)
            expect(f'{"; ".join(statements)} is about as quick', cpu < 1.5 + 3 * alone,
                   f'it took {cpu:.1f} s of CPU against {alone:.1f} s, and another session waited for {longest:.1f} s')


main(reproduce)
