"""Tables whose groups change under their jobs, whose tasks are split, and whose copies are computed."""
from random import Random
from typing import Any

from client import Client
from workloads import Sequence, change, series

BY_ID = 'PARTITIONED BY HASH (id) SORTED BY (id)'


class Groups(Sequence):
    """The tables start in two schemas, and so in two groups if groups are small. `ga` grows, so that its group must widen."""
    name, conflicts, next_id, SETTLING_SECONDS = 'groups', False, 3001, 120
    TABLES = ('ga', 'yard.gb', 'gr', 'gd')
    JOIN = 'SELECT a.id, max(a.v + b.w) AS v FROM ga a JOIN yard.gb b ON a.id = b.id GROUP BY a.id'
    ASOF = 'SELECT count(*), sum(a.v), sum(b.w) FROM ga a ASOF JOIN yard.gb b ON a.id = b.id AND a.v >= b.w'
    twins = {ASOF: 'SELECT count(*), sum(v), sum(w) FROM (SELECT a.v, max(b.w) AS w FROM ga a JOIN yard.gb b ON a.id = b.id AND a.v >= b.w GROUP BY a.rowid)'}
    setup = [('CREATE TABLE ga (id bigint, v bigint, note text)', BY_ID), ('CREATE TABLE yard.gb (id bigint, w bigint)', BY_ID),
             ('CREATE TABLE gr (id bigint, v bigint)', 'PARTITIONED BY RANGE (id) BOUNDS (700, 1400, 2100) SORTED BY (id)'),
             ('CREATE TABLE gd (id bigint, day int)', 'PARTITIONED BY HASH (id) PARTITIONS 5 SUBPARTITIONED BY (day)'), ('CREATE TABLE gc (id bigint, v bigint)', BY_ID),
             (f"INSERT INTO ga SELECT nullif(i, 7), i * 31 % 1000, 'n' || (i % 13) FROM {series(1, 3000)}", ''),
             (f'INSERT INTO yard.gb SELECT i / 2, i * 17 % 1000 FROM {series(1, 9000)}', ''),
             (f'INSERT INTO gr SELECT i, i % 100 FROM {series(1, 3000)}', ''), (f'INSERT INTO gd SELECT i, i % 3 FROM {series(1, 3000)}', '')]

    def queries(self, random: Random) -> list[str]:
        """The same shapes recur with other constants, and on other groups, so a plan that is kept for too long would show."""
        n = random.randrange(3000)
        return ['SELECT * FROM ga ORDER BY v, note, id NULLS LAST', 'SELECT * FROM yard.gb', self.JOIN, self.ASOF,
                f'SELECT a.id, v, w FROM ga a JOIN yard.gb b ON a.id = b.id WHERE a.id IN ({n}, {n + 1}, {2 * n})',
                'SELECT count(*), count(a.id), sum(a.v * c.v), sum(c.v) FROM gc c LEFT JOIN ga a ON a.id = c.id',
                'SELECT day, count(*), sum(a.v * r.v) FROM ga a JOIN gr r ON a.id = r.id JOIN gd d ON d.id = a.id GROUP BY day',
                'SELECT count(*), sum(id) FROM (SELECT id FROM ga UNION SELECT id FROM yard.gb UNION SELECT id FROM gd UNION SELECT id FROM gr) s',
                f'SELECT count(*), sum(v) FROM ga WHERE id NOT IN (SELECT id FROM yard.gb WHERE w > {n % 1000})',
                'SELECT note, count(DISTINCT v), count(DISTINCT id), sum(v) FROM ga GROUP BY note', 'SELECT v, count(*), sum(id) FROM ga GROUP BY v',
                f'SELECT count(*), sum(w) FROM gr r JOIN yard.gb b ON b.id BETWEEN r.id AND r.id + r.v WHERE r.id % 100 = {n % 100}',
                'SELECT sum(r * w) FROM (SELECT w, rank() OVER (PARTITION BY id ORDER BY w) AS r FROM yard.gb) s']

    def next_changes(self, random: Random) -> list[dict[str, Any]]:
        return [self.next_change(random) for _ in range(random.choice([1, 1, 1, 2]))]

    def next_change(self, random: Random) -> dict[str, Any]:
        first, r = self.next_id, random.randrange(53)
        self.next_id += random.choice([1, 50, 600])
        lines = [(i, i * 17 % 1000) for i in range(first, self.next_id)]
        return random.choice(3 * [change(f"INSERT INTO ga SELECT i, i * 31 % 1000, 'new' FROM {series(first, self.next_id - 1)}")] + [
            change('COPY yard.gb FROM STDIN (FORMAT csv)', ['INSERT INTO yard.gb VALUES ' + ','.join(map(str, lines))], copy=''.join(f'{i},{w}\n' for i, w in lines)),
            change(f'INSERT INTO yard.gb SELECT id, v FROM ga WHERE id % 53 = {r}'), change(f'INSERT INTO gd SELECT id, {r % 3} FROM gr WHERE id % 53 = {r}'),
            change(f'UPDATE ga SET id = id + 1, v = (v + 1) % 1000 WHERE id % 53 = {r}'), change(f'UPDATE gr SET v = (v + 1) % 100 WHERE id % 53 = {r}'),
            change(f'DELETE FROM yard.gb WHERE id IN (SELECT id FROM ga WHERE v % 101 = {r})'), change(f'DELETE FROM gd WHERE id % 101 = {r}'),
            change(f'CREATE OR REPLACE TABLE gc AS {self.JOIN}', ['DROP TABLE gc', f'CREATE TABLE gc AS {self.JOIN}'])])

    def maintain(self, random: Random) -> str:
        return random.choice([f'ALTER TABLE {random.choice(self.TABLES)} COMPACT', 'ALTER TABLE ga ADD LAYOUT by_v PARTITIONED BY HASH (v)', 'ALTER TABLE ga REFRESH LAYOUT by_v'])

    def await_settled(self, client: Client, *regroupings: str) -> None:
        """Once the faults have ended, the tables of each group come to have one width, and the two that were regrouped join where they lie."""
        seen: dict[str, Any] = {}

        def look() -> dict[str, Any]:
            seen['groups'] = dict(client.other(f'SELECT name, colocation_group FROM system.tables WHERE name IN {self.TABLES}').get('rows', []))
            seen['plan'] = [line for line, in client.other(f'EXPLAIN ANALYZE CREATE OR REPLACE TABLE settled AS {self.JOIN}').get('rows', [])]
            return {} if is_settled(seen) else {'code': ''}
        for regrouping in regroupings:
            client.insist(lambda sql=f'ALTER TABLE {regrouping}': client.other(sql))
        client.insist(look, self.SETTLING_SECONDS)
        client.history.add('settled', regroupings=regroupings, **seen)

    def await_two_widths(self, client: Client) -> None:
        """A new schema's group is the narrowest that lies on all workers."""
        client.insist(lambda: client.other(f'CREATE SCHEMA IF NOT EXISTS narrow; CREATE TABLE IF NOT EXISTS narrow.t (id bigint) {BY_ID}'))
        self.await_settled(client, 'ga REGROUP WITH narrow.t', 'yard.gb REGROUP SLICES 24')


def is_settled(seen: dict[str, Any]) -> bool:
    groups = set(seen['groups'].values())
    return 0 < len(groups) == len({group.split('/')[0] for group in groups}) and any(line.startswith('Shuffled 0 bytes') for line in seen['plan'])


def regroup(client: Client, tables: list[str]) -> None:
    """Moves, widens, narrows or merges. As `admin` it widens a whole group. Other workloads may have dropped a table, or its partitioning."""
    table, partner = client.random.sample(tables, 2)
    how = client.random.choice(['', f' WITH {partner}', f' SLICES {client.random.choice([1, 2, 4, 8, 1000000])}'])
    client.other(f'ALTER TABLE {table} REGROUP{how}', absent=[] if {table, partner} <= set(Groups.TABLES) else ['55000', '42P01'])


class Splits(Sequence):
    """All rows have one key, so one slice has enough of them for its tasks to be split. Four rows share each sort key. The model has a row for each 1,000."""
    name, conflicts, pause, read_pause, BLOCKS = 'splits', False, 20, 20, 9000
    setup = [('CREATE TABLE big PARTITIONED BY HASH (one) SORTED BY (k) AS SELECT i / 100000000 AS one, i / 4 AS k, i::bigint AS id, 0::bigint AS v '
              f'FROM {series(1000, 1000 * BLOCKS + 999)}', '')]
    model_setup = [f'CREATE TABLE big AS SELECT i AS block, 1000 AS n, 1000000 * i + 499500 AS ids, 0 AS vs FROM {series(1, BLOCKS)}']
    twin_of_reads = 'SELECT block % 7, sum(n), sum(ids), sum(vs) FROM big GROUP BY 1'

    def queries(self, random: Random) -> list[str]:
        return [f'SELECT k / 250 % 7, sum(n), sum(id), sum(v) FROM ({rows}) s GROUP BY 1' for rows in (
            'SELECT *, 1 AS n FROM big', 'SELECT k, count(*) AS n, sum(id) AS id, sum(v) AS v FROM big GROUP BY k, one HAVING count(*) = 4',
            'SELECT a.*, 1 AS n FROM big a JOIN big b ON a.k = b.k AND a.one = b.one WHERE b.id % 4 = 1',
            'SELECT *, count(*) OVER (PARTITION BY k, one) / 4 AS n FROM big')]

    def next_changes(self, random: Random) -> list[dict[str, Any]]:
        chosen = f'% 499 = {random.randrange(499)}'
        return [random.choice([change(f'DELETE FROM big WHERE id / 1000 {chosen} AND id / 1000 % 2 = 0', [f'DELETE FROM big WHERE block {chosen} AND block % 2 = 0']),
                               change(f'UPDATE big SET v = v + 1 WHERE id / 1000 {chosen}', [f'UPDATE big SET vs = vs + n WHERE block {chosen}'])])]

    def maintain(self, random: Random) -> str:
        """The plan shows whether the tasks were split."""
        return 'EXPLAIN ANALYZE ' + random.choice(self.queries(random))


class Computed(Sequence):
    """Writes that need no exchange, so that the holders of their inputs can compute their copies. Later changes name those rows by their positions."""
    name, conflicts = 'computed', False
    setup = [('CREATE TABLE ca (id bigint, v bigint, pad text)', 'PARTITIONED BY HASH (id)'), ('CREATE TABLE cb (id bigint, v bigint, pad text)', 'PARTITIONED BY HASH (id)'),
             (f'INSERT INTO ca SELECT i / 2, i * 7919 % 1009, md5(CAST(i AS text)) FROM {series(1, 30000)}', '')]

    def queries(self, random: Random) -> list[str]:
        return [f'SELECT v % 50, count(*), sum(id * v), min(pad) FROM {table} GROUP BY 1' for table in ('ca', 'cb')] + ['SELECT * FROM cb']

    def next_changes(self, random: Random) -> list[dict[str, Any]]:
        r = random.randrange(97)
        rows = random.choice([f'SELECT id, v + {r} AS v, pad FROM ca', 'SELECT id, max(v) AS v, min(pad) AS pad FROM ca GROUP BY id',
                              'SELECT a.id, b.v, a.pad FROM ca a JOIN ca b ON a.id = b.id AND a.v < b.v',
                              'SELECT id, v + rank() OVER (PARTITION BY id ORDER BY pad) AS v, pad FROM ca'])
        return [random.choice(2 * [change(f'CREATE OR REPLACE TABLE cb AS {rows}', ['DROP TABLE cb', f'CREATE TABLE cb AS {rows}']), change(f'INSERT INTO cb {rows}')] + [
            change(f'DELETE FROM cb WHERE v % 7 = {r % 7}'), change(f'UPDATE ca SET v = (v + 1) % 1009 WHERE id % 97 = {r}')])]

    def maintain(self, random: Random) -> str:
        return f'ALTER TABLE {random.choice(["ca", "cb"])} COMPACT'
