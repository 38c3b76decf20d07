# Open: rank 2, by a race.
"""Wrong answer: a query of information_schema or pg_catalog can see half of another session's COMMIT, and so list a table twice or not at all.

Promise: P3 and P67 of docs/promises.md: a query reads one snapshot, and COMMIT publishes "tables, views, schemas, renames" in one step.
Shown: one session renames a table and a view, or their schema, back and forth. Another lists them, for up to 30 seconds. The promise check's seed 312 met it three times.
Cause (read from the code): CatalogDatabaseListing asks the catalog separately for rights, for schemas and views, and for tables, and joins answers of different moments.
Fix: read all parts at one position of the catalog's log, or read again if anything was published between them.
"""
import threading
import time

from harness import cluster, expect, main

LISTING = "SELECT table_schema || '.' || table_name FROM information_schema.tables WHERE table_schema IN ('s', 'r') ORDER BY 1"
CASES = {'a transaction that renames two objects': ('ALTER TABLE s.t RENAME TO u; ALTER VIEW s.v RENAME TO w', 'ALTER TABLE s.u RENAME TO t; ALTER VIEW s.w RENAME TO v', ['s.u', 's.w']),
         'the rename of a schema': ('ALTER SCHEMA s RENAME TO r', 'ALTER SCHEMA r RENAME TO s', ['r.t', 'r.v'])}


def reproduce():
    with cluster() as c:
        writer, reader = c.session(), c.session()
        writer.run('CREATE SCHEMA s', 'CREATE TABLE s.t (k int)', 'CREATE VIEW s.v AS SELECT * FROM s.t')
        for case, (there, back, renamed) in CASES.items():
            ended, deadline, torn = threading.Event(), time.monotonic() + 30, None

            def rename():
                while not ended.is_set():
                    writer.run(there, back)
            (renamer := threading.Thread(target=rename, daemon=True)).start()
            while torn is None and time.monotonic() < deadline:
                names = [name for name, in reader.rows(LISTING)]
                torn = None if names in (['s.t', 's.v'], renamed) else names
            assert renamer.is_alive()
            ended.set()
            renamer.join()
            expect(f'{case} is seen whole or not at all', torn is None, f'the listing was {torn}')


main(reproduce)
