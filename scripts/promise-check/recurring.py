"""Jobs that recur: outputs and materialized views that are patched, and nights that are run again."""
import os
import re
import subprocess
import time
from random import Random
from typing import Any

from client import Client
from nodes import COORDINATORS
from workloads import Sequence, change, keyed, series

BY_ID = 'PARTITIONED BY HASH (id) SORTED BY (id)'


class Patched(Sequence):
    """Few rows change between two runs of a job, so that a patch pays. PostgreSQL computes each output in full. `pchain` reads another output."""
    name, engine, keeps_history, read_pause, KEYS = 'patched', 'postgres', True, 5, 110_000
    OUTPUTS = {'pkeys': 'SELECT a.id, count(*) AS n, max(a.v + b.w) AS v FROM pa a LEFT JOIN pb b ON a.id = b.id GROUP BY a.id',
               'pchain': 'SELECT k.id, k.n, k.v + b.w AS v FROM pkeys k JOIN pb b ON k.id = b.id WHERE b.w < 5',
               'pdays': "SELECT day, v % 20 AS id, count(DISTINCT id) AS n, max(v) AS v FROM pa WHERE day >= DATE '2026-01-{:02}' GROUP BY 1, 2"}
    setup = [('CREATE TABLE pa (id bigint, day date, v bigint)', BY_ID), ('CREATE TABLE pb (id bigint, w bigint)', BY_ID),
             (f"INSERT INTO pa SELECT nullif(i % {KEYS}, 7), DATE '2026-01-01' + (i / 500)::int, i * 31 % 1000 FROM {series(1, 130_000)}", ''),
             (f'INSERT INTO pb SELECT i * 3, i % 13 FROM {series(1, 30_000)}', ''),
             *[(f'CREATE TABLE {table} AS {query.format(1)}', '') for table, query in OUTPUTS.items()],
             ('CREATE MATERIALIZED VIEW pview AS SELECT id, rank() OVER (PARTITION BY id ORDER BY v) AS n, v FROM pa', '')]

    def queries(self, random: Random) -> list[str]:
        return [f'SELECT id % 101, count(*), sum(id * n), sum(id * v), sum(v) FROM {table} GROUP BY 1' for table in ('pkeys', 'pchain', 'pview')] + [
            'SELECT day, count(*), sum(id * n), sum(v) FROM pdays GROUP BY day']

    def next_changes(self, random: Random) -> list[dict[str, Any]]:
        return [random.choice([self.correction, self.job, self.job])(random) for _ in range(random.choice([1, 1, 1, 1, 2]))]

    def correction(self, random: Random) -> dict[str, Any]:
        n = random.randrange(self.KEYS)
        some = f'id BETWEEN {n} AND {n + 40}'
        return dict(change(random.choice([
            f"INSERT INTO pa SELECT nullif(i, {n}), DATE '2026-01-01' + {n % 270}, i % 999 FROM {series(n, n + 40)}", f'DELETE FROM pa WHERE {some}',
            f'UPDATE pa SET v = v + 1, day = day + 1 WHERE {some}', f'UPDATE pa SET id = id + 20 WHERE {some}',
            f'UPDATE pb SET w = (w + 1) % 13 WHERE {some}', f'DELETE FROM pb WHERE {some}', f'DELETE FROM pkeys WHERE {some}'])))

    def job(self, random: Random) -> dict[str, Any]:
        table = random.choice([*self.OUTPUTS, 'pview'])
        if table == 'pview':
            return dict(change('REFRESH MATERIALIZED VIEW pview'))
        query = self.OUTPUTS[table].format(random.randint(1, 4))
        return dict(change(f'CREATE OR REPLACE TABLE {table} AS {query}', [f'DROP TABLE {table}', f'CREATE TABLE {table} AS {query}']))

    def maintain(self, random: Random) -> str:
        """A compaction is followed by a full run, so it is rare."""
        return f'ALTER TABLE {random.choice(["pa", "pb", "pkeys"])} COMPACT MINOR' if random.random() < .1 else 'SELECT 1'


class Reruns:
    """Each night is run, its source is corrected, and it is run again, twice over. Half of the runs are killed. Its last job is an append, which must be there once."""
    name, pause, read_pause, maintain, keeps_history = 'reruns', 1, 5, None, True
    setup = [('CREATE TABLE nsource (id bigint, v bigint)', BY_ID), ('CREATE TABLE nlog (night bigint, total bigint)', ''),
             (f'INSERT INTO nsource SELECT i, 0 FROM {series(1, 1000)}', '')]
    NIGHT = """CREATE TABLE stage{0} AS SELECT id, v FROM nsource WHERE id <= 500;
               INSERT INTO stage{0} SELECT id, v FROM nsource WHERE id > 500;
               CREATE TABLE report{0} AS SELECT count(*) AS n, sum(v) AS total FROM stage{0};
               DROP TABLE stage{0};
               INSERT INTO nlog SELECT {0}, sum(v) FROM nsource;"""

    def write_one(self, client: Client) -> None:
        night = next(client.history.ids)
        path = f'{os.path.dirname(client.history.file.name)}/night-{night}.sql'
        with open(path, 'w') as file:
            file.write(self.NIGHT.format(night))
        for _ in range(3):
            op = next(client.history.ids)
            if client.write(op, keyed(f'k{op}', f'UPDATE nsource SET v = {op}'), f'k{op}', object=self.name, form='statement'):
                continue
            while not self.run(client, night, path):
                if client.shared.stopping.wait(.5):
                    return
            client.other(f'SELECT n, total, (SELECT count(*) FROM nlog WHERE night = {night}) FROM report{night}',
                         object=self.name, gives=[['1000', str(1000 * op), '1']], promises='P130 P131')
            if client.shared.stopping.is_set():
                return

    def run(self, client: Client, night: int, path: str) -> bool:
        """Says whether it left nothing to do."""
        urls = ','.join(client.url(name) for name in client.random.sample(COORDINATORS, 3))
        command = subprocess.Popen(['./stowage', 'run', '--url', urls, '--night', f'r{night}', path],
                                   stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
        assert command.stdout
        if client.random.random() < .5:
            for _ in range(client.random.randint(1, 4)):
                command.stdout.readline()
            time.sleep(client.random.random() * .3)
            command.kill()
            command.communicate()
            return False
        output = command.communicate()[0]
        endings = re.findall(r'^\[\d+/\d+\] (\w+) (.*)', output, re.MULTILINE)
        client.history.add('rerun', night=night, exit=command.returncode, endings=endings, output=output[-1500:])
        return len(endings) == 5 and all(ending in ('done', 'stale') for ending, _ in endings)

    def read_one(self, client: Client, sql: str | None = None, **options: Any) -> Any:
        return client.other('SELECT count(*) - count(DISTINCT night) FROM nlog', object=self.name, gives=[['0']], promises='P131')
