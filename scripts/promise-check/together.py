"""What must be true together, across sessions: a listing and the rows beside it, a temporary view and its table, a user and her rights, and a CREATE and its table."""
from client import Client, step
from history import is_unknown
from service import Unread
from workloads import keyed, series, transaction


class Moments:
    """Two tables that always grow in one transaction, and queries that count them beside system tables."""
    name, pause, maintain = 'moments', 1, None
    setup = [(f'CREATE TABLE {table} PARTITIONED BY HASH (i) AS SELECT 0::bigint AS i', '') for table in ('ma', 'mb')]
    COUNTS = ['SELECT count(*) FROM ma', 'SELECT count(*) FROM mb']
    LISTED = ["SELECT row_count FROM system.tables WHERE name = 'ma'", "SELECT sum(row_count) FROM system.partitions WHERE table_name = 'mb'"]
    BESIDE = ["pg_class WHERE relname = 'ma'", "system.nodes WHERE name = 'worker0'", "information_schema.tables WHERE table_name = 'mb'"]

    def difference(self, random, among):
        return 'SELECT (({}) - ({}))::bigint AS difference FROM {}'.format(*random.sample(among, 2), random.choice(self.BESIDE))

    def write_one(self, client):
        op, count = next(client.history.ids), client.random.randint(1, 20)
        steps = [step(f'INSERT INTO {table} SELECT i FROM {series(1, count)}') for table in ('ma', 'mb')] + [step(self.difference(client.random, self.COUNTS), expect=[['0']])]
        client.write(op, transaction(client, f'k{op}', steps), f'k{op}', object=self.name, form='transaction')

    def read_one(self, client, sql=None, **options):
        sql = self.difference(client.random, self.COUNTS + self.LISTED)
        if client.random.random() < .2:
            sql = f'CREATE TEMPORARY TABLE noted AS {sql}; SELECT * FROM noted; DROP TABLE noted'
        return client.other(sql, object=self.name, gives=[['0']], promises='P3 P67')


class Lent(Unread):
    """One session's temporary view must stop another's DROP for as long as it can be read, and no longer."""
    name, pause = 'lent', 1

    def write_one(self, client):
        op, random, start = next(client.history.ids), client.random, client.history.now()
        if client.write(op, keyed(f'k{op}', f'CREATE TABLE lent{op} AS SELECT id FROM base WHERE id <= 10'), f'k{op}', object=self.name, form='statement'):
            return
        borrower = Client(client.shared, f'borrower {op}', fickle=0)
        if 'code' not in borrower.other(f'CREATE TEMPORARY VIEW loan AS SELECT id FROM lent{op}'):
            client.shared.stopping.wait(random.choice([0, 0, 2, 8]))
            dropped = client.other(random.choice([f'DROP TABLE lent{op}', f'ALTER TABLE lent{op} RENAME TO gone{op}; DROP TABLE gone{op}']), fails='2BP01')
            # A DROP may succeed only if a fault has ended the session, whose error must then say so.
            borrower.other('SELECT sum(id) FROM loan', gives=[['55']], promises='P75 P76', forbidden=None if 'code' in dropped else 'P75')
            if dropped.get('code') == '2BP01':
                client.other(f'SELECT sum(id) FROM lent{op}', gives=[['55']], promises='P72')
        borrower.disconnect()
        last = client.insist(lambda: {'code': '2BP01'} if client.other(f'DROP TABLE IF EXISTS lent{op}', fails='2BP01').get('code') == '2BP01' else {}, 10)
        client.history.add('loan', op=op, start=start, ended='code' not in last)

    def read_one(self, client, sql=None, phase=None, **options):
        """At the end no view is left that could stop a DROP."""
        listed = client.other("SELECT name FROM system.tables WHERE name LIKE 'lent%'") if phase else {}
        return client.other('DROP TABLE ' + ', '.join(name for name, in listed['rows']), fails='2BP01') if listed.get('rows') else listed


class Heirs(Unread):
    """One message writes a row, and replaces a user by another of that name. Neither ever has the other's rights."""
    name, pause, writer = 'heirs', 1, 'admin'
    setup = [(f'CREATE TABLE {table} AS SELECT 0::bigint AS id', '') for table in ('deeds', 'old_estate', 'new_estate')]
    DENIED = ['42501', '28000', '28P01']

    def write_one(self, client):
        op = next(client.history.ids)
        old, new = (Client(client.shared, f'heir {op} {age}', f'heir{op}', fickle=0) for age in ('old', 'new'))
        new.password += '-new'
        if 'code' not in client.other(f"CREATE USER heir{op} PASSWORD '{old.password}'") and 'code' not in client.other(f'GRANT SELECT ON old_estate TO heir{op}', conflicts=True):
            self.may_read(old, 'old_estate')
            sql = f"INSERT INTO deeds VALUES ({op}); DROP USER heir{op}; CREATE USER heir{op} PASSWORD '{new.password}'; GRANT SELECT ON new_estate TO heir{op}"
            doomed = {'fails': '22012', 'forbidden': 'P8 P72'} if client.random.random() < .3 else {}
            sql += '; INSERT INTO deeds SELECT 1 / id FROM old_estate' * bool(doomed)
            code = client.write(op, [step(sql, publishes=True)], object=self.name, form='message', user='admin', **doomed, absent=['42704'], conflicts=True)
            known = {} if is_unknown(code) else {'gives': [['0' if code else '1']], 'promises': 'P19 P21 P72'}
            if client.other(f'SELECT count(*) FROM deeds WHERE id = {op}', **known).get('rows') == [['1']]:
                self.may_not_read(old, client.random.choice(['old_estate', 'new_estate']))
                self.may_read(new, 'new_estate')
            elif code and known:
                self.may_read(old, 'old_estate')
            self.may_not_read(old, 'new_estate')
            self.may_not_read(new, 'old_estate')
        old.disconnect()
        new.disconnect()
        client.other(f'DROP USER IF EXISTS heir{op}', conflicts=True)

    @staticmethod
    def may_read(client, table):
        client.other(f'SELECT id FROM {table}', gives=[['0']], promises='P85')

    def may_not_read(self, client, table):
        client.other(f'SELECT id FROM {table}', forbidden='P85', absent=self.DENIED)


class Founded:
    """Iceberg tables that are created, and must from then on be there, or not be there, as their clients were told."""
    name, pause, maintain, setup = 'founded', 3, None, []

    def __init__(self):
        self.outcomes = []

    def write_one(self, client):
        op = next(client.history.ids)
        sql, key = f'CREATE TABLE fresh.yard.t{op} AS SELECT {op}::bigint AS batch, id FROM base WHERE id <= 100', f'k{op}' if client.random.random() < .8 else None
        code = client.write(op, keyed(key, sql) if key else [step(sql, publishes=True)], key, object=self.name, form='create', outside=True)
        self.outcomes.append((op, code))
        self.look(client, op, code)

    def read_one(self, client, sql=None, phase=None, **options):
        """Returns the first error other than a missing table, since at the end no fault excuses one."""
        for outcome in list(self.outcomes) if phase == 'after the blackout' else client.random.sample(self.outcomes, min(1, len(self.outcomes))):
            if (last := self.look(client, *outcome)).get('code') not in (None, '42P01'):
                return last
        return {}

    @staticmethod
    def look(client, op, code):
        return client.other(f'SELECT min(batch), sum(id) FROM fresh.yard.t{op}', gives=[[str(op), '5050']], promises='P81', absent=['42P01'] * bool(code),
                            forbidden='P21 P81' if code and not is_unknown(code) else None)
