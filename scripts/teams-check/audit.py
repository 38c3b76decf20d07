#!/usr/bin/python3
"""Usage: scripts/teams-check/audit.py [SECONDS]

Clients read in every way while coordinators and the catalog's members are killed. Each read has a tag of its own, and each that gave a row must be in the audit.
The statements are long, so that the audit moves to the workers many times meanwhile. At the end it is backed up and restored into a new cluster.
"""
import collections
import contextlib
import io
import itertools
import os
import random
import signal
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg2

sys.path.insert(0, os.path.join(os.path.dirname(__file__), '..', 'bugs'))
from harness import Cluster, Session, cluster, expect, expect_equal, main  # noqa: E402

PADDING = '/*' + ' ' * 3500 + '*/'
GAPLESS = 'SELECT count(*), count(DISTINCT id), max(id) FROM system.audit'
FORMS = {
    'query': f'SELECT {PADDING} count(*) FROM t',
    'system': f'SELECT {PADDING} k FROM t, system.users WHERE k = 1',
    'view': f'SELECT {PADDING} * FROM few WHERE k < 100',
    'past': f'SELECT {PADDING} count(*) FROM t FOR TIMESTAMP AS OF now()',
    'analyze': f'EXPLAIN ANALYZE SELECT {PADDING} v, count(*) FROM t GROUP BY v',
    'cursor': f'BEGIN; DECLARE c CURSOR FOR SELECT {PADDING} * FROM t; FETCH 1 FROM c',
    'copy': f'COPY (SELECT {PADDING} * FROM t WHERE k < 9) TO STDOUT',
    'keyed': f'SELECT {PADDING} sum(k) FROM t',
}


class Load:
    def __init__(self, target: Cluster, seconds: float) -> None:
        self.target, self.end = target, time.monotonic() + seconds
        self.admins = [target.url(i) for i in (0, 1)]
        self.readers = [target.url(i, 'eve', 'x') for i in (0, 1)]
        self.tags = itertools.count()
        self.received: collections.Counter[str] = collections.Counter()
        self.listings: list[tuple[int, int, int]] = []
        self.kills = 0
        self.lock = threading.Lock()

    def running(self) -> bool:
        return time.monotonic() < self.end

    def read(self) -> None:
        while self.running():
            form = random.choice(list(FORMS))
            tag = f'{form} {next(self.tags)}'
            for _ in range(2 if form == 'keyed' else 1):
                try:
                    self.read_once(form, tag)
                except psycopg2.Error:
                    time.sleep(.1)

    def read_once(self, form: str, tag: str) -> None:
        session = Session(random.choice(self.readers))
        with contextlib.closing(session.connection):
            session.run(f"SET query_tag = '{tag}'", *([f"SET job_key = '{tag}'"] if form == 'keyed' else []))
            if form == 'copy':
                session.connection.cursor().copy_expert(FORMS[form], io.StringIO())
            else:
                session.run(*FORMS[form].split('; '))
            with self.lock:
                self.received[tag] += 1

    def list_audit(self) -> None:
        while self.running():
            time.sleep(.3)
            with contextlib.suppress(psycopg2.Error):
                session = Session(random.choice(self.admins))
                with contextlib.closing(session.connection):
                    self.listings += session.rows(GAPLESS)

    def kill(self) -> None:
        while self.running():
            time.sleep(random.uniform(2, 6))
            role = random.choice(['coordinator'] * 3 + ['catalog'])
            os.kill(random.choice([node['pid'] for node in self.target.nodes(role) if node['pid']]), signal.SIGKILL)
            self.kills += 1
            time.sleep(1)
            self.target.stowage('up')


def check() -> None:
    with cluster(coordinators=2, catalogs=3) as target:
        target.session().run(
            "CREATE ROLE team; CREATE USER eve PASSWORD 'x' IN ROLE team",
            'CREATE TABLE t AS SELECT i AS k, i % 10 AS v FROM generate_series(1, 50000) g(i)',
            'CREATE VIEW few AS SELECT * FROM t WHERE v = 1', 'GRANT SELECT ON t, few TO team')
        load = Load(target, float(sys.argv[1]) if len(sys.argv) > 1 else 120)
        with ThreadPoolExecutor(8) as pool:
            for work in [pool.submit(each) for each in [load.kill, load.list_audit] + [load.read] * 6]:
                work.result()

        admin = target.session()
        recorded = dict(admin.rows("SELECT query_tag, count(*) FROM system.audit WHERE user_name = 'eve' AND object_name = 't' GROUP BY 1"))
        forms = collections.Counter(tag.split()[0] for tag in load.received.elements())
        print(f'{load.kills} kills, {len(load.listings)} listings, reads {dict(forms)}, status {admin.rows("TABLE system.audit_status")}')
        expect_equal('every form gave rows', set(forms), set(FORMS))
        expect_equal('every read that gave rows is in the audit', [tag for tag, times in load.received.items() if recorded.get(tag, 0) < times], [])
        expect_equal('every listing had each row once', [counts for counts in load.listings if len(set(counts)) > 1], [])
        expect('rows have moved to the workers', admin.rows('SELECT archived_id FROM system.audit_status')[0][0] > 0)

        url = f'file://{target.scratch}/backups'
        os.mkdir(f'{target.scratch}/backups')
        admin.run(f"CREATE LOCATION backups '{url}'")
        target.stowage('backup', url)
        with cluster() as restored:
            restored.session().run(f"CREATE LOCATION backups '{url}'")
            restored.stowage('restore', url)
            reads = "SELECT count(*), sum(id) FROM system.audit WHERE user_name = 'eve' AND id <= %d" % admin.rows("SELECT min(id) FROM system.audit WHERE action = 'backup'")[0]
            expect_equal('a restored cluster has the audit', restored.session().rows(reads), admin.rows(reads))
            expect_equal('and goes on without a gap', len(set(restored.session().rows(GAPLESS)[0])), 1)


main(check)
