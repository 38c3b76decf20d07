"""Exchanges that go wrong if a task which is run again sends other rows than before."""
from random import Random
from typing import Any

from client import Client
from workloads import Sequence, change, keyed, series

ROWS = 30_000


class Dice:
    """Rows are routed by random values. If a repeated task drew others, its rows would be lost or arrive twice. The receivers are slow, so that faults find them at work."""
    name, pause, read_pause, maintain = 'dice', 2, 4, None
    DRAWN = 'SELECT id, gen_random_uuid() AS u, random() AS r FROM {}'
    SOURCES = ['dsource', '(SELECT p AS id FROM dsource GROUP BY p) s', '(SELECT b.id FROM dsource a JOIN dsource b ON a.id = b.p) s']
    setup = [('CREATE TABLE dsource (id bigint, p bigint)', 'PARTITIONED BY HASH (id)'),
             (f'INSERT INTO dsource SELECT i, i * 7919 % {ROWS} + 1 FROM {series(1, ROWS)}', ''), (f'CREATE TABLE dice AS {DRAWN.format("dsource")}', '')]

    def write_one(self, client: Client) -> None:
        op, random = next(client.history.ids), client.random
        layout = random.choice(['PARTITIONED BY HASH (id)', 'PARTITIONED BY HASH (u)', 'PARTITIONED BY RANGE (r) SORTED BY (r)'])
        sql = f'CREATE OR REPLACE TABLE dice {layout} AS {self.DRAWN.format(random.choice(self.SOURCES))}'
        client.write(op, keyed(f'k{op}', sql), f'k{op}', object=self.name, form='statement')

    def read_one(self, client: Client, sql: str | None = None, **options: Any) -> Any:
        rows = 'dice' if options else client.random.choice([
            'dice', '(SELECT a.* FROM d a JOIN d b ON a.u = b.u AND a.r = b.r) j',
            '(SELECT *, rank() OVER (PARTITION BY (r * 100)::int ORDER BY u) AS n FROM d) w WHERE length(md5(repeat(u::text, 300 + (n % 2)::int))) = 32'])
        return client.other(f'WITH d AS ({self.DRAWN.format(client.random.choice(self.SOURCES))}) SELECT count(*), count(DISTINCT id), count(DISTINCT u) FROM {rows}',
                            object=self.name, gives=[[str(ROWS)] * 3], promises='P140')


class Doubles(Sequence):
    """Few codes occur twice, and on different workers, so their fingerprints travel first."""
    name, conflicts, pause, read_pause, CODES = 'doubles', False, 10, 3, 300_000
    QUERIES = ['SELECT /* doubles */ code, count(*), sum(id) FROM codes GROUP BY code HAVING count(*) > 1',
               "SELECT /* doubles */ 'c' || code, min(id), max(id) FROM codes GROUP BY 1 HAVING count(*) >= 2"]
    setup = [('CREATE TABLE codes (id bigint, code bigint)', 'PARTITIONED BY HASH (id)'),
             (f'INSERT INTO codes SELECT i, CAST(nullif(i % {CODES - 500}, 7) AS bigint) * 2654435761 % 4294967311 FROM {series(1, CODES)}', '')]

    def queries(self, random: Random) -> list[str]:
        return self.QUERIES

    def next_changes(self, random: Random) -> list[dict[str, Any]]:
        some = f'id % 9973 = {random.randrange(1000)}'
        return [random.choice([change(f'INSERT INTO codes SELECT id + 1, code FROM codes WHERE {some}'), change(f'DELETE FROM codes WHERE {some}')])]

    def maintain(self, random: Random) -> str:
        return 'ALTER TABLE codes COMPACT MINOR'
