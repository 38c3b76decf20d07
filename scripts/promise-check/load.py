"""Chooses the workloads of a run, sets them up, and keeps their clients at work."""
import os
import re
import threading

from access import CREDENTIAL, Intruder, Revoked
from borrowed import S3
from bounds import Bounds
from client import PASSWORD, Client
from crowded import Crowded
from groups import Computed, Groups, Splits, regroup
from layouts import Deletes, Foreign, Pages, Reuse
from meaning import Names, Values
from past import Past
from pools import Pooled
from private import Closed, Erased
from recurring import Patched, Reruns
from repeated import Dice, Doubles
from resent import Resent
from retyped import Types
from service import Hostile, Placement, Stops, export_swap
from takeover import Takeover
from together import Founded, Heirs, Lent, Moments
from unique import Claims, Keys
from workloads import Columns, Days, Export, Heavy, Iceberg, Ledger, Ordered, Orders, Rights, Sequence, Sessions, Slow, Swap, churn, import_batch

MOST_PAIRS = 10


class Workloads:
    def __init__(self, shared, lake, only, held_back, faults=()):
        self.shared, self.lake, self.ledger = shared, lake, Ledger(lake)
        self.all = [Orders(), Columns(), Days(), Slow(), Rights(), self.ledger, Swap(), Export(f'file://{lake}', 'folder'), Export(f'file://{lake}', 'file.parquet'), Resent()]
        only_when_named = [Heavy(), Ordered(), Iceberg(), Values(lake), Names(), Pages(), Reuse(), Foreign(lake), Deletes(lake), Revoked(), Intruder(lake),
                           Export('s3://b', 's3-folder'), Export('s3://b', 's3-file.parquet'), Stops(), Placement(), Hostile(), Moments(), Lent(), Heirs(), Founded(),
                           Types(), Keys(), Claims(), Erased(), Closed(), Crowded(), Groups(), Splits(), Computed(), Pooled(), Past(), Patched(), Reruns(), Dice(), Doubles()]
        self.all += [each for each in only_when_named if each.name in (only or [])]
        self.sessions = Sessions(lake) if 'sessions' in (only or []) else None
        self.churns, self.imports = ('churn' in (only or [])), ('imports' in (only or []))
        self.exports = 'exports' in (only or [])
        only = only + ['swap'] if self.exports else only
        self.bucket = S3() if any(each.name.startswith('s3-') for each in self.all) else None
        only = only + ['ledger'] if self.sessions or self.churns or self.imports else only
        self.active = [each for each in self.all if not only or each.name in only]
        self.takeover, self.has_rival_pools = Takeover(), 'rival pools' in faults
        self.all += [self.takeover] * ('takeover' in faults)
        self.fills_disks = 'full disk' in faults
        self.regroups_all = 'regroup' in (only or [])
        self.crowd, self.plans_kept = 3 if only else 1, set()
        self.held_back, self.finalized = tuple(held_back), threading.Event()

    def set_up(self, default_retention):
        admin, ann = Client(self.shared, 'setup', 'admin'), Client(self.shared, 'setup')
        users = [f"CREATE USER ann PASSWORD '{PASSWORD}'", f"CREATE USER eve PASSWORD '{PASSWORD}'"]
        if any(isinstance(workload, Closed) for workload in self.active):
            users += Closed.ADMIN_SETUP
        else:
            users = ['GRANT CREATE ON SCHEMA public TO PUBLIC', 'GRANT CREATE ON DATABASE stowage TO PUBLIC', *users]
        users += ['CREATE POOL triple WITH (share = 3)'] * self.has_rival_pools
        users += Pooled.ADMIN_SETUP * any(isinstance(workload, Pooled) for workload in self.active)
        statements = [(admin, sql) for sql in (*users, f"CREATE LOCATION lake 'file://{self.lake}'", 'GRANT ALL ON LOCATION lake TO ann')] + [(ann, 'CREATE SCHEMA yard')]
        if self.bucket:
            options = f"endpoint 'http://127.0.0.1:{self.bucket.server.server_port}', access_key_id 'id', secret_access_key '{CREDENTIAL}'"
            statements += [(admin, f"CREATE LOCATION b 's3://b' WITH ({options})"), (admin, 'GRANT ALL ON LOCATION b TO ann')]
        for workload in self.all:
            if name := {'iceberg': 'ice', 'foreign': 'other', 'deletes': 'lake_d', 'founded': 'fresh'}.get(workload.name):
                os.makedirs(folder := f'{self.lake}-{workload.name}', exist_ok=True)
                statements += [(admin, f"CREATE LOCATION {name} 'file://{folder}' WITH (catalog 'jdbc', catalog_name 'lake', catalog_uri 'jdbc:sqlite:{folder}.db?busy_timeout=60000')"),
                               (admin, f'GRANT ALL ON LOCATION {name} TO ann')]
            if isinstance(workload, Intruder):
                statements += [(admin, sql) for sql in workload.admin_setup()]
            for sql, clauses in workload.setup:
                statements.append((ann, f'{sql} {clauses}'))
                # Kept files would hide a missing pin, and would never be deleted during a fault.
                if not getattr(workload, 'keeps_history', default_retention) and (made := re.match(r'CREATE TABLE ((?:yard\.)?\w+) ', sql)):
                    statements.append((ann, f"ALTER TABLE {made[1]} SET RETENTION '0'"))
            if isinstance(workload, Past) and self.fills_disks:
                # A full disk may evict history, unless its retention was set by hand.
                statements += [(ann, f"ALTER TABLE {table} SET RETENTION '1 day'") for table in ('hp', 'hc')]
            if isinstance(workload, Sequence):
                self.shared.history.add('model', object=workload.name, engine=workload.engine, twin=getattr(workload, 'model_setup', [sql for sql, _ in workload.setup]))
        for client, sql in statements:
            # A release before an upgrade has no history.
            if 'code' in (last := client.other(sql)) and not ('RETENTION' in sql and last['code'] == '42601'):
                raise SystemExit(f'could not set up: {sql}: {last}')

    def start(self):
        for workload in self.active:
            for n in range(4 * min(self.crowd, 2) if workload is self.ledger else {'resent': 6 if self.crowd > 1 else 3, 'iceberg': 2, 'revoked': 4, 'claims': 4, 's3-folder': 2, 's3-file.parquet': 2, 'moments': 2, 'lent': 3, 'founded': 3, 'crowded': 16, 'pooled': 8}.get(workload.name, 1)):
                self._repeat(Client(self.shared, f'{workload.name} writer {n}', getattr(workload, 'writer', 'ann'), getattr(workload, 'rude', .3)), workload.write_one, workload.pause / self.crowd)
            for n in range((2 if workload.name in ('orders', 'ledger') else 1) * self.crowd):
                self._repeat(Client(self.shared, f'{workload.name} reader {n}', getattr(workload, 'reader', 'ann')), workload.read_one, getattr(workload, 'read_pause', .8) / self.crowd)
            if isinstance(workload, Revoked):
                self._repeat(Client(self.shared, 'governor'), workload.govern, 2)
            if isinstance(workload, Pooled):
                self._repeat(Client(self.shared, 'pool watcher', 'admin'), workload.watch, .5)
            for user in ('ann', 'admin') * isinstance(workload, Groups):
                self._repeat(Client(self.shared, f'groups regrouper {user}', user), lambda client: regroup(client, Groups.TABLES), 8)
            if workload.maintain:
                self._repeat(Client(self.shared, f'{workload.name} upkeep'),
                             lambda client, of=workload: client.other(of.maintain(client.random), object=of.name, upkeep=True), 5 / self.crowd)
        for n in range(4 * (self.ledger in self.active)):
            self._repeat(Client(self.shared, f'slow writer {n}', rude=.1), lambda c: self.ledger.write_one(c, c.random.choice(['slow transaction', 'slow temporary'])), 1)
        for n in range(2 * self.churns):
            self._repeat(Client(self.shared, f'churner {n}'), churn, 1)
        for n in range(2 * self.imports):
            self._repeat(Client(self.shared, f'importer {n}'), lambda client: import_batch(client, self.lake), 1)
        if self.regroups_all:
            tables = [made[1] for workload in self.active for sql, _ in workload.setup if (made := re.match(r'CREATE TABLE ((?:yard\.)?\w+) ', sql))]
            self._repeat(Client(self.shared, 'regrouper'), lambda client: regroup(client, tables), 2)
        if self.exports:
            self._repeat(Client(self.shared, 'exporter'), lambda client: export_swap(client, self.lake), 3)
        if self.sessions:
            for n in range(4):
                self._repeat(Client(self.shared, f'sessions writer {n}'), self.sessions.write_one, .4)
            self._repeat(Client(self.shared, 'night writer', rude=.6), self.sessions.run_night, 2)
        self._repeat(Client(self.shared, 'operator', 'admin'), self._cancel_a_job, 10)

    def _repeat(self, client, request, pause):
        def loop():
            if client.name.startswith(self.held_back):
                self.finalized.wait()
            while not self.shared.stopping.wait(client.random.random() * pause):
                request(client)
            client.disconnect()
        loop.__name__ = client.name
        self.shared.spawn(loop)

    def _cancel_a_job(self, client):
        running = client.other("SELECT id FROM system.jobs WHERE state IN ('running', 'queued') AND user_name <> 'admin'").get('rows')
        if running:
            client.other(f'CANCEL JOB {client.random.choice(running)[0]}', upkeep=True)

    def flood(self, number):
        for n in range(60):
            client = Client(self.shared, f'flood {number} {n}', rude=.1)
            self.shared.spawn(lambda c=client: (self.ledger.write_one(c, c.random.choice(['insert', 'copy', 'transaction', 'http'])), c.disconnect()))

    def keep_plans_that_moved_rows(self, admin):
        """Plans are gone when their coordinator restarts, and they show why a job over fitting layouts had an exchange."""
        if any(isinstance(workload, Reuse) for workload in self.active):
            for job, in admin.other("SELECT id FROM system.jobs WHERE exchanges > 0 AND sql_text LIKE '%/* in place */%'").get('rows', []):
                if job not in self.plans_kept:
                    self.plans_kept.add(job)
                    admin.other(f'SELECT job_id, plan FROM system.plans WHERE job_id = {job}', plan=True)

    def await_merged_files(self):
        if any(isinstance(workload, Reuse) for workload in self.active):
            client = Client(self.shared, 'file counter')
            sql = "SELECT files, partitions FROM system.tables WHERE name = 'ra' AND files <= 10 * partitions"
            self.shared.history.add('merged', in_time='code' not in client.insist(lambda: {} if client.other(sql).get('rows') else {'code': ''}, 60))

    def record_groups_and_pools(self, two_widths):
        for workload in self.active:
            if isinstance(workload, Groups):
                workload.await_settled(Client(self.shared, 'group watcher'), 'yard.gb REGROUP WITH ga')
                if two_widths:
                    workload.await_two_widths(Client(self.shared, 'width watcher'))
            if isinstance(workload, Pooled):
                workload.record_terms(Client(self.shared, 'pool auditor', 'admin'))

    def await_erasure(self, folder):
        for workload in self.active:
            if isinstance(workload, Erased):
                self.shared.history.add('erasure', **workload.search(folder))

    def await_no_temporary_tables(self):
        client = Client(self.shared, 'temporary table counter', 'admin')
        sql = "SELECT name FROM system.tables WHERE name LIKE 'pg_temp%'"
        self.shared.history.add('temporary tables', gone='code' not in client.insist(lambda: {} if client.other(sql).get('tags') == ['SELECT 0'] else {'code': ''}, 60))

    def read_restored(self):
        """Every file of every table must be there, and the ledger must be as it was when the backup was taken."""
        client = Client(self.shared, 'restored reader', 'admin')
        for name, in client.insist(lambda: client.other("SELECT name FROM system.tables WHERE name NOT LIKE 'pg_temp%'"))['rows']:
            last = client.insist(lambda: client.other(f'SELECT count(DISTINCT md5(to_json(whole)::text)) FROM {name} whole', restored=True), 10)
            self.shared.history.add('restored table', name=name, code=last.get('code'), message=last.get('message'))
        client.insist(lambda: client.read(self.ledger.QUERY, model='ledger', object='restored ledger'), 20)

    def read_everything(self, phase, planners=('aware',)):
        bounds = Bounds(Client(self.shared, 'bounds auditor', 'admin')) if 'naive' in planners else None
        for workload in self.active:
            client = Client(self.shared, f'{phase} reader', getattr(workload, 'reader', 'ann'))
            for sql in workload.queries(client.random) if isinstance(workload, Sequence) else [None]:
                for _ in range(MOST_PAIRS):
                    self._read_last(workload, client, sql, phase, planners)
                    if not (bounds and bounds.record(workload.name)):
                        break
            client.disconnect()

    def _read_last(self, workload, client, sql, phase, planners):
        for planner in planners:
            def attempt():
                last = workload.read_one(client, sql, planner=planner, phase=phase)
                return {} if last.get('code') in getattr(workload, 'absent', []) else last
            last = client.insist(attempt, 40)
            self.shared.history.add('last read', phase=phase, object=workload.name, sql=sql, code=last.get('code'), message=last.get('message'))
            if 'code' in last:
                break
