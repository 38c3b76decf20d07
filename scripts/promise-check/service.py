"""How jobs are served: how soon they stop, where their files lie when they are done, and what hostile statements may do."""
import contextlib
import os
import socket
import time

from client import Client, step
from nodes import COORDINATORS, http_port, sql_port
from workloads import keyed, series


class Unread:
    """A workload that has no table to read at the end."""
    setup, maintain = [], None

    def read_one(self, client, sql=None, **options):
        return {}


class Stops(Unread):
    """Jobs that would run for hours, and are stopped in each of the three ways."""
    name, pause, PATIENCE = 'stops', 6, 40
    ENDLESS = ['SELECT sum((a.id + b.id) % (c.id + 1)) AS n FROM base a, base b, base c',
               f"SELECT count(*) AS n FROM {series(1, 10 ** 12)} WHERE md5(i::text) < '0'",
               "SELECT count(*) AS n FROM base WHERE repeat('ab', 400000 + id) ~ '^((.{997})*|(.{991})*|.*(a|b){200}(ab|ba){200})c'",
               f'SELECT max(r) AS n FROM (SELECT rank() OVER (ORDER BY md5(i::text)) AS r FROM {series(1, 10 ** 11)}) s']

    def write_one(self, client):
        random, op = client.random, next(client.history.ids)
        way, seconds = random.choice(['request', 'statement', 'timeout']), random.uniform(.2, 3)
        sql = random.choice(['', f'CREATE TABLE stopped{op} AS ']) + random.choice(self.ENDLESS)
        watcher, start = Client(client.shared, f'stops watcher {op}'), client.history.now()

        def jobs(states):
            return watcher.other(f"SELECT id FROM system.jobs WHERE job_key = 'stop{op}' AND state IN ({states})").get('rows')
        if client.connect():
            return client.disconnect()
        connection = client.connection
        connection.send(f"SET statement_timeout = {int(1000 * (seconds if way == 'timeout' else self.PATIENCE))}; SET job_key = 'stop{op}'")
        if 'code' in connection.receive():
            return client.disconnect()
        asked = client.history.now() + seconds
        connection.send(sql)
        if way != 'timeout':
            time.sleep(seconds)
            job = jobs("'queued', 'running'")
            if job and way == 'statement':
                job = 'code' not in watcher.other(f'CANCEL JOB {job[0][0]}', upkeep=True)
            else:
                connection.cancel()
            asked = client.history.now() if job else None  # A job that has not begun may miss its cancel, as in PostgreSQL.
        code, told = connection.receive().get('code'), client.history.now()
        last_seen = now = told
        while now < told + self.PATIENCE and jobs("'queued', 'running'"):
            last_seen, now = now, client.history.now()
            time.sleep(.2)
        client.history.add('stop', way=way, sql=sql, start=start, asked=asked, told=told, last_seen=last_seen, code=code)
        watcher.disconnect()
        client.disconnect()


class Placement(Unread):
    """Looks at a job and its files, through any coordinator, as soon as its client has been told that it is done."""
    name, pause = 'placement', 2

    def write_one(self, client):
        op, start = next(client.history.ids), client.history.now()
        partitioning = client.random.choice(['PARTITIONED BY HASH (id)', 'PARTITIONED BY RANGE (id) PARTITIONS 5', 'UNPARTITIONED PARTITIONS 4'])
        watcher = Client(client.shared, f'placement watcher {op}', 'admin')
        watcher.connect()
        if client.write(op, keyed(f'k{op}', f'CREATE TABLE placed{op} {partitioning} AS SELECT id, md5(id::text) FROM base'), f'k{op}', object=self.name, form='placed') is None:
            job = watcher.other(f"SELECT state, shuffled_bytes, naive_bytes, planning_ms FROM system.jobs WHERE job_key = 'k{op}' AND state <> 'refused'").get('rows')
            holders = watcher.other(f"SELECT machines FROM system.partitions WHERE table_name = 'placed{op}' AND row_count > 0").get('rows', [])
            racks = watcher.other("SELECT machine, rack FROM system.nodes WHERE role = 'worker'").get('rows', [])
            client.history.add('placed', op=op, start=start, job=job, holders=[machines.split(',') for machines, in holders], racks=dict(racks))
            client.other(f'DROP TABLE IF EXISTS placed{op}')
        watcher.disconnect()


class Hostile(Unread):
    """Statements at and beyond the limits, large plans, and messages that are no protocol at all. The other workloads must not notice."""
    name, pause = 'hostile', 3

    def write_one(self, client):
        random, op = client.random, next(client.history.ids)
        n = random.choice([90, 400, 3000])
        joins = ''.join(f' {random.choice(["", "", "LEFT "])}JOIN (SELECT id, max(id) + {i} - {i} AS k FROM base GROUP BY id) t{i} ON t{i}.{random.choice(["id", "k"])} = t{random.randrange(i)}.id' for i in range(1, 13))
        sql = random.choice(3 * [f'SELECT /* large plan {op} */ count(*) FROM base t0{joins}'] + [
            'SELECT ' + '(' * n + '1' + ')' * n, 'SELECT 1' + ' + 1' * 10 * n, 'SELECT count(*) FROM base WHERE ' + ' OR '.join(f'id + {i} = 1' for i in range(n)),
            'SELECT ' + ', '.join(f'(SELECT max(id) + {i} FROM base)' for i in range(n)), 'SELECT count(*) FROM (' + ' UNION '.join(f'SELECT id + {i} FROM base WHERE id < 3' for i in range(n)) + ') s',
            'WITH w0 AS (SELECT 1 AS x), ' + ', '.join(f'w{i + 1} AS (SELECT a.x FROM w{i} a, w{i} b)' for i in range(n // 10)) + f' SELECT * FROM w{n // 10}',
            f"SELECT max(length(repeat(id::text, {n * 10000}) || 'x')) FROM base WHERE id < 20", f"SELECT length(string_agg(repeat(md5(id::text), {n}), '')) FROM base",
            f"SELECT count(DISTINCT lpad(id::text, {n * 100}, md5(id::text))) FROM base WHERE id < 300", f"SELECT count(*) FROM base WHERE id::text ~ '((a{{{n % 255}}}){{200}}){{200}}'",
            f'SELECT count(*) FROM (SELECT 1 FROM base WHERE id < 3 GROUP BY CUBE ({", ".join(f"id + {i}" for i in range(min(n // 10, 20)))})) s', f'SELECT 1 AS {"a" * n}'])
        client.other(sql, hostile=True)
        port = random.choice([sql_port, http_port])(random.choice(COORDINATORS))
        with contextlib.suppress(OSError), socket.create_connection(('127.0.0.1', port), 2) as connection:
            connection.sendall(random.choice([b'\x7f\xff\xff\xff\0\3\0\0', b'\0\0\0\0', b'POST /api/jobs HTTP/1.1\r\nContent-Length: 2000000000\r\n\r\n', b'GET /']) + random.randbytes(n * 300))


def export_swap(client, lake):
    """`stowage export` writes the swapped table, by the workers or by itself. What it wrote must be a version of its own time."""
    op, start = next(client.history.ids), client.history.now()
    folder = f'{lake}/export{op}'
    written = client.random.choice([folder] + [f'{lake}-export{op}'] * (not os.path.ismount(lake)))
    client.begin('other', op, sql='export')
    if 'code' not in client.send(op, [step('export', command=['export', 'm', '--to', written])]):
        if written != folder:
            os.rename(written, folder)
        client.read(f"SELECT version, count(*), sum(id) FROM read_parquet('{folder}') GROUP BY version", model='register', object='swap', exported_since=start)
