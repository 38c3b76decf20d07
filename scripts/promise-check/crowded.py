"""More long tasks than the workers have places for, so that they yield, and are evicted half way through their output."""
from typing import Any

from client import Client
from workloads import keyed, series

SOURCE_ROWS, EVERY = 120_000, 10


class Crowded:
    """A ledger whose batches take about twenty seconds of processor time each. Its readers are the short jobs that evict them."""
    name, pause, maintain, rude = 'crowded', 1, None, .1
    QUERY = "SELECT 'lm', batch, count(*), sum(i) FROM crowded GROUP BY batch"
    LAYOUT = 'PARTITIONED BY HASH (i) PARTITIONS 12'
    setup = ((f'CREATE TABLE crowded {LAYOUT} AS SELECT 0::bigint AS batch, 0::bigint AS i', ''),
             (f'CREATE TABLE crowded_source {LAYOUT} AS SELECT i::bigint AS i, md5(i::text) AS pad FROM {series(1, SOURCE_ROWS)}', ''))

    def write_one(self, client: Client) -> None:
        """The slow step comes before a write in place, before an exchange, or after one."""
        batch, count = next(client.history.ids), SOURCE_ROWS // EVERY
        slow = f'(i + length(md5(repeat(pad, 2000))) - 32) % {EVERY} = 0'
        rows = client.random.choice([f'i FROM crowded_source WHERE {slow}', f'{SOURCE_ROWS + EVERY} - i FROM crowded_source WHERE {slow}',
                                     f'i FROM (SELECT pad, max(i) AS i FROM crowded_source GROUP BY pad) s WHERE {slow}'])
        client.write(batch, keyed(f'k{batch}', f'INSERT INTO crowded SELECT {batch}, {rows}'), f'k{batch}', model='ledger', object=self.name, form='insert',
                     effects={'lm': [count, EVERY * count * (count + 1) // 2]}, tally=0)

    def read_one(self, client: Client, sql: str | None = None, **options: Any) -> dict[str, Any]:
        last: dict[str, Any] = client.read(self.QUERY, model='ledger', object=self.name, **options)
        return last
