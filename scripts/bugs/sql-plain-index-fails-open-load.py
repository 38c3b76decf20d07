# Open: rank 3.
"""Broken promise: CREATE INDEX fails another session's open transaction that has only inserted (40001).

Promise: docs/constraints.md: an index that is not unique "only takes its name".
Cause: the name is recorded as any ALTER TABLE is, which gives the table a new layout version.
"""
import harness


def reproduce() -> None:
    with harness.cluster() as cluster:
        session, loader = cluster.session(), cluster.session()
        session.run('CREATE TABLE depots (id int PRIMARY KEY)')
        loader.run('BEGIN', 'INSERT INTO depots VALUES (1)')
        harness.expect_equal('control: a load commits', loader.outcome('COMMIT'), None)
        loader.run('BEGIN', 'INSERT INTO depots VALUES (2)')
        session.run('CREATE INDEX by_id ON depots (id)')
        harness.expect_equal('a load commits though its table was indexed meanwhile', loader.outcome('COMMIT'), None)


harness.main(reproduce)
