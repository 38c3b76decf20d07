"""Keys and CHECKs: one writer against PostgreSQL as the model, and several who race for the same keys."""
import time
from random import Random
from typing import Any

from client import Client, step
from workloads import Sequence, change, keyed, series, transaction


class Keys(Sequence):
    """About a third of its writes break a constraint, and must then leave nothing."""
    name, engine = 'keys', 'postgres'
    setup = [('CREATE TABLE kt (id bigint PRIMARY KEY, code text UNIQUE, v bigint CHECK (v % 97 <> 96))', ''),
             (f"INSERT INTO kt SELECT i * 50, 'c' || i * 50, 0 FROM {series(1, 400)}", '')]

    def queries(self, _: Random) -> list[str]:
        return ['SELECT * FROM kt ORDER BY id NULLS LAST', 'SELECT id, code, sum(v) FROM kt GROUP BY id', 'SELECT count(*), sum(b.v) FROM kt a JOIN kt b USING (code)']

    def next_changes(self, random: Random) -> list[dict[str, Any]]:
        return [self.next_change(random) for _ in range(random.choice([1, 1, 1, 2]))]

    def next_change(self, random: Random) -> dict[str, Any]:
        first, r = random.randrange(20000), random.randrange(31)
        insert = f"INSERT INTO kt SELECT i, 'c' || i, {r} FROM {series(first, first + 19)}"
        copy, data = 'COPY kt FROM STDIN', ''.join(f'{i}\tc{i}\t1\n' for i in range(first, first + 20))
        return random.choice([change(insert), change(copy, [[copy, data]], copy=data), change(f'{insert} ON CONFLICT DO NOTHING'),
                              change(f'{insert} ON CONFLICT (id) DO UPDATE SET v = kt.v + excluded.v'), change(f'UPDATE kt SET v = v + 32 WHERE id % 3 = {r % 3}'),
                              change(f"UPDATE kt SET code = 'x{r}' WHERE id BETWEEN {first} AND {first + 50}"), change(f'DELETE FROM kt WHERE id % 31 = {r} AND id % 50 > 0')])

    def maintain(self, random: Random) -> str:
        return random.choice(['ALTER TABLE kt COMPACT', 'ALTER TABLE kt SPLIT PARTITION 0', 'ALTER TABLE kt ADD LAYOUT by_code PARTITIONED BY HASH (code)',
                              f'ALTER TABLE kt SET PARTITIONED BY {random.choice(["HASH", "RANGE"])} ({random.choice(["id", "code", "v"])})'])


class Claims:
    """All writers take their keys from the clock, so they want the same ones at the same time."""
    name, pause = 'claims', 2
    setup = [('CREATE TABLE claims (id bigint PRIMARY KEY, code bigint UNIQUE, ticket uuid DEFAULT gen_random_uuid())', '')]
    # The optimizer would trust the keys in a count of the columns themselves.
    DUPLICATES = "SELECT count(*) * 3 - count(DISTINCT id::text) - count(DISTINCT code::text) - count(DISTINCT ticket) FROM claims"

    def write_one(self, client: Client) -> None:
        op, random, now = next(client.history.ids), client.random, int(time.time())
        row = random.choice([(now, -op), (-op, now)])
        insert = f'INSERT INTO claims (id, code) VALUES {row}'
        steps = random.choice([keyed(f'k{op}', insert), keyed(f'k{op}', f'{insert} ON CONFLICT DO NOTHING'),
                               keyed(f'k{op}', 'COPY claims (id, code) FROM STDIN', copy='%d\t%d\n' % row), transaction(client, f'k{op}', [step(insert)])])
        client.write(op, steps, f'k{op}', object=self.name, form='statement', fails='23505', conflicts=True, row=row)

    def read_one(self, client: Client, sql: str | None = None, **options: Any) -> Any:
        if options or client.random.random() < .2:
            return client.read('SELECT id, code FROM claims', model='ledger', object=self.name, **options)
        return client.other(self.DUPLICATES, object=self.name, gives=[['0']], promises='P120')

    def maintain(self, random: Random) -> str:
        return random.choice(['ALTER TABLE claims COMPACT', f'ALTER TABLE claims SET PARTITIONED BY HASH ({random.choice(["id", "code"])})'])
