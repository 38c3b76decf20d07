"""Jobs whose coordinator dies half way, and whose inputs change before another takes them over."""
import itertools
import time
from collections.abc import Callable
from random import Random
from typing import Any

from client import Client, Shared, step
from nodes import COORDINATORS
from workloads import Sequence, change, series

ROWS, ENDING_SECONDS = 20_000, 120
SLOW_ZERO = '(length(md5(repeat(a.pad, 5000 + (b.w % 2)::int))) - 32)'


class Pinned(Client):
    """A client that stays with one coordinator."""

    def __init__(self, shared: Shared, name: str, coordinator: str) -> None:
        super().__init__(shared, name, rude=0, fickle=0)
        self.coordinator = self.home = coordinator

    def disconnect(self, reset: bool = False) -> None:
        super().disconnect(reset)
        self.coordinator = self.home


class Takeover(Sequence):
    """Only the fault writes these tables. A job's output is judged as a reading of them, which began when the job was last seen with its first coordinator."""
    name, turns = 'takeover', itertools.count()
    JOBS = [f'SELECT a.v % 10 AS k, count(*) AS n, sum(a.v * b.w + {SLOW_ZERO}) AS total FROM {rows} GROUP BY 1' for rows in (
        'ta a JOIN tb b ON a.id = b.p', 'ta a JOIN tb b ON a.id = b.id', 'ta a JOIN (SELECT p + 1 AS p, max(w) AS w FROM tv GROUP BY 1) b ON a.id + 1 = b.p')]
    setup = [('CREATE TABLE ta (id bigint, v bigint, pad text)', 'PARTITIONED BY HASH (id) SORTED BY (id)'),
             ('CREATE TABLE tb (id bigint, p bigint, w bigint)', 'PARTITIONED BY HASH (id) SORTED BY (id)'), ('CREATE VIEW tv AS SELECT id AS p, v AS w FROM ta', ''),
             (f'INSERT INTO ta SELECT i, i % 1009, md5(CAST(i AS text)) FROM {series(1, ROWS)}', ''),
             (f'INSERT INTO tb SELECT i, i * 7919 % {ROWS} + 1, i % 13 FROM {series(1, ROWS)}', '')]

    def next_changes(self, random: Random) -> list[dict[str, Any]]:
        """In turn, they add a file to one partition, change only a deletion vector, do both, or change what the same files mean."""
        n = random.randrange(1, ROWS)
        kinds = [[change(f'INSERT INTO tb (id, p, w) VALUES ({n}, {n}, 5)'), change(f"INSERT INTO ta VALUES ({n + 1}, 1, 'new')")],
                 [change(f'DELETE FROM ta WHERE id % 499 = {n % 499}')], [change(f'DELETE FROM ta WHERE id = {n}')],
                 [change(f'UPDATE ta SET v = v + 1 WHERE id = {n}'), change(f'DELETE FROM tb WHERE id = {n + 1}')],
                 [change(sql) for sql in ('ALTER TABLE tb DROP COLUMN w', f'ALTER TABLE tb ADD COLUMN w bigint DEFAULT {n}',
                                          'DROP VIEW tv', f'CREATE VIEW tv AS SELECT id AS p, v + {n} AS w FROM ta')],
                 [change('ALTER TABLE tb REGROUP', [], private=False)]]
        return kinds[next(self.turns) % len(kinds)]

    def strike(self, shared: Shared, random: Random, stop: Callable[[str], None]) -> None:
        doomed, other = random.sample(COORDINATORS, 2)
        number, since = next(shared.history.ids), shared.history.now()
        sender, client = Pinned(shared, f'takeover sender {number}', doomed), Pinned(shared, f'takeover writer {number}', other)
        queries = {f'taken{number}_{n}': query for n, query in enumerate(self.JOBS)}

        def jobs() -> dict[str, list[str]]:
            sql = f"SELECT job_key, state, coordinator, retries, id FROM system.jobs WHERE job_key IN {tuple(queries)}"
            return {key: job for key, *job in client.insist(lambda: client.other(sql)).get('rows', [])}
        for key, query in queries.items():
            sql = f"SET job_key = '{key}'; CREATE TABLE {key} AS {query}"
            sender.send(sender.begin('other', sql=sql), [step(sql)], 'linger')
        client.insist(lambda: {} if any(job[0] != 'queued' for job in jobs().values()) else {'code': ''}, 20)
        time.sleep(random.uniform(.2, .8))
        stop(doomed)
        self.write_one(client)
        written, orphans = shared.history.now(), jobs()
        client.insist(lambda: {'code': ''} if any(job[0] in ('queued', 'running') for job in jobs().values()) else {}, ENDING_SECONDS)
        for key, (state, coordinator, retries, job) in jobs().items():
            in_time = coordinator != doomed and orphans.get(key, [])[:2] in (['running', doomed], ['queued', doomed])
            shared.history.add('struck', kind='takeover', hit=in_time and state == 'done', key=key, state=state, retries=retries, job=job)
            if state == 'done':
                client.read(f'SELECT * FROM {key}', model='sequence', object=self.name, ordered=False, absent=[],
                            twin=queries[key].replace(SLOW_ZERO, '0'), exported_since=written if in_time else since)
        client.disconnect()
