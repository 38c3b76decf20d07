"""Old versions and clones, which must keep exactly the rows of their time. The model keeps a copy of the table after each write."""
from random import Random
from typing import Any

from client import Client
from workloads import Sequence, change, layout, series


def copy_of(source: str, name: str) -> list[str]:
    return [f'DROP TABLE IF EXISTS {name}', f'CREATE TABLE {name} AS SELECT * FROM {source}']


class Past(Sequence):
    """The clone hc is also dropped and undropped. Nothing erases hp, since that would end its history."""
    name, absent, keeps_history = 'past', ['42P01'], True
    setup = [('CREATE TABLE hp (id bigint, k int, v bigint)', 'PARTITIONED BY HASH (id) SORTED BY (id)'),
             (f'INSERT INTO hp SELECT i, i % 31, i % 11 FROM {series(1, 2000)}', ''), ('CREATE TABLE hc (id bigint, k int, v bigint)', '')]

    def __init__(self) -> None:
        self.kept: list[tuple[str, str]] = []
        self.twins: dict[str, str] = {}
        self.writes, self.is_confirmed, self.is_dropped, self.drops = 0, False, False, False

    def queries(self, random: Random) -> list[str]:
        shapes = ['SELECT k, count(*), sum(id * v) FROM {} GROUP BY k', 'SELECT id, k, v FROM {} ORDER BY id NULLS LAST',
                  'SELECT count(*), sum(a.v - b.v) FROM {} a JOIN hp b ON a.id = b.id']
        queries = [shape.format(table) for shape in shapes for table in ('hp', 'hc')]
        for version, twin in random.sample(self.kept, min(8, len(self.kept))):
            shape = random.choice(shapes)
            queries.append(shape.format(f'hp {version}'))
            self.twins[queries[-1]] = shape.format(twin)
        return queries

    def next_changes(self, random: Random) -> list[dict[str, Any]]:
        self.writes += 1
        first, r = 2001 + 40 * self.writes, random.randrange(17)
        choices = [change(f'INSERT INTO hp SELECT i, i % 31, 1 FROM {series(first, first + 39)}'), change(f'DELETE FROM hp WHERE id % 17 = {r}'),
                   change(f'UPDATE hp SET v = v + 1 WHERE k = {r}'), change(f'DELETE FROM hc WHERE k = {r}'), change('DROP TABLE hc', ['ALTER TABLE hc RENAME TO dropped'])]
        if self.kept:
            version, twin = random.choice(self.kept)
            choices += [change(f'ALTER TABLE hp RESTORE {version}', copy_of(twin, 'hp')), change(f'CREATE OR REPLACE TABLE hc CLONE hp {version}', copy_of(twin, 'hc')),
                        change(f'CREATE OR REPLACE TABLE hp AS SELECT * FROM hp {version}', copy_of(twin, 'hp'))]
        chosen = change('UNDROP TABLE hc', ['ALTER TABLE dropped RENAME TO hc']) if self.is_dropped else random.choice(choices)
        self.drops = chosen['step']['sql'].startswith('DROP')
        return [chosen | {'model': chosen['model'] + copy_of('hp', f'hp{self.writes}')}]

    def confirmed(self) -> None:
        self.is_confirmed, self.is_dropped = True, self.drops

    def write_one(self, client: Client) -> None:
        self.is_confirmed = False
        super().write_one(client)
        if self.is_confirmed and (rows := client.other("SELECT max(version) FROM system.table_history WHERE name IN ('hp', 'ann.hp')").get('rows')):
            self.kept.append((f'FOR VERSION AS OF {rows[0][0]}', f'hp{self.writes}'))

    def maintain(self, random: Random) -> str:
        return random.choice(['ALTER TABLE hp COMPACT MINOR', 'ALTER TABLE hp SPLIT PARTITION 0', f'ALTER TABLE hp SET {layout(random, ["id", "k"], "v")}'])
