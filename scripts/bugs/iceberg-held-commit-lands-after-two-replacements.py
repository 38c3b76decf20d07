"""Wrong answer: a failed INSERT into an empty Iceberg table still lands, if its catalog holds the request while another engine replaces the table twice.

P21: after a definite error nothing is ever published.
Cause: the request's only conditions are the table's UUID and that it has no current snapshot, and a REPLACE TABLE without rows restores both.
"""
from collections.abc import Callable

from _files import iceberg
from _lake import Reply, error, rest_catalog
from harness import cluster, expect, expect_equal, main

REPLACE = 'catalog.buildTable(TableIdentifier.parse("n.{}"), new Schema(Types.NestedField.optional(1, "k", Types.DateType.get()))).replaceTransaction().commitTransaction();'


def reproduce() -> None:
    with cluster() as c, rest_catalog(f'{c.scratch}/lake') as catalog:
        s = c.session()
        catalog.create_location(s)
        held: dict[str, Callable[[], Reply]] = {}

        def hold(method: str, path: str, forward: Callable[[], Reply]) -> Reply:
            table = path.rsplit('/', 1)[-1]
            if method != 'POST' or table in held:
                return forward()
            held[table] = forward
            iceberg(catalog.folder, REPLACE.format(table))
            return error(504, 'GatewayTimeout')
        for table in 'once', 'twice':
            s.run(f'CREATE TABLE lake.n.{table} AS SELECT 1::bigint AS k WITH NO DATA')
            iceberg(catalog.folder, REPLACE.format(table).replace('DateType', 'LongType'))
        catalog.around = hold
        for table, what in (('once', 'control: after one replacement the late request adds nothing'), ('twice', 'nor after two')):
            outcome = s.outcome(f'INSERT INTO lake.n.{table} VALUES (7)')
            expect('control: the INSERT fails for good', str(outcome).startswith('40001'), outcome)
            if table == 'twice':
                iceberg(catalog.folder, REPLACE.format(table).replace('"k"', '"other"'))
            held[table]()
            expect_equal(what, s.outcome(f'SELECT count(*) FROM lake.n.{table}'), [(0,)])


main(reproduce)
