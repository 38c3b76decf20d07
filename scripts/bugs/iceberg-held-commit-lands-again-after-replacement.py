# Open: rank 3.
"""Wrong answer: an INSERT into an Iceberg table without a snapshot, which has succeeded at its second try, lands again if a REST catalog holds the first until another engine has emptied the table with REPLACE TABLE.

P81: a write appends its rows once.
Cause: the request's only conditions are the table's UUID and that it has no current snapshot. See journal/bugs/iceberg-held-commit-lands-after-two-replacements.md.
"""
from collections.abc import Callable

from _files import iceberg
from _lake import Reply, error, rest_catalog
from harness import cluster, expect_equal, main

REPLACE = 'catalog.buildTable(TableIdentifier.parse("n.t"), table("n.t").schema()).replaceTransaction().commitTransaction();'
COUNT = 'SELECT count(*) FROM lake.n.t'


def reproduce() -> None:
    with cluster() as c, rest_catalog(f'{c.scratch}/lake') as catalog:
        s = c.session()
        catalog.create_location(s)
        held: list[Callable[[], Reply]] = []

        def hold(method: str, _: str, forward: Callable[[], Reply]) -> Reply:
            if method != 'POST' or held:
                return forward()
            held.append(forward)
            return error(504, 'GatewayTimeout')
        s.run('CREATE TABLE lake.n.t AS SELECT 1::bigint AS k WITH NO DATA')
        iceberg(catalog.folder, REPLACE)
        catalog.around = hold
        s.run('INSERT INTO lake.n.t VALUES (7)')
        expect_equal('control: the second try has added the row', s.outcome(COUNT), [(1,)])
        iceberg(catalog.folder, REPLACE)
        held[0]()
        expect_equal('the first adds none to the replaced table', s.outcome(COUNT), [(0,)])


main(reproduce)
