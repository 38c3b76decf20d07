# Open: rank 3, by a race.
"""Broken promise: a statement about a table itself, such as COMMENT, GRANT or RENAME, is told that the table does not exist while that moves between two schemas of its search path.

P26: a valid statement is never told that an existing table is missing. So is a job that another coordinator has taken over, and a DROP ... IF EXISTS drops nothing.
Queries and writes of rows follow the move.

Cause: the session resolves the name in a call of its own, and the catalog then runs the statement, and records its error, without knowing the path.
"""
import threading
import time

from harness import cluster, expect, main


def errors_beside(c, query, seconds):
    reader, mover, end, errors = c.session(), c.session(), time.time() + seconds, []
    reader.run('SET search_path = live, archive')

    def move():
        while time.time() < end:
            for statement in query:
                mover.outcome(statement)
            time.sleep(0.02)
    thread = threading.Thread(target=move)
    thread.start()
    reads = 0
    while time.time() < end:
        outcome, reads = reader.outcome("COMMENT ON TABLE t IS 'parcels'"), reads + 1
        if '42P01' in str(outcome):
            errors.append(outcome)
    thread.join()
    return f'{len(errors)} of {reads}: {errors[0]}' if errors else None


def reproduce():
    with cluster() as c:
        c.session().run('CREATE SCHEMA live', 'CREATE SCHEMA archive', 'CREATE TABLE live.t AS SELECT 1 AS n')
        control = errors_beside(c, ['ALTER TABLE live.t SET SCHEMA archive; ALTER TABLE archive.t SET SCHEMA live'], 8)
        assert control is None, control
        expect('control: it is moved there and back in one transaction', True)
        errors = errors_beside(c, ['ALTER TABLE live.t SET SCHEMA archive', 'ALTER TABLE archive.t SET SCHEMA live'], 8)
        expect('the table is always found', errors is None, errors)


main(reproduce)
