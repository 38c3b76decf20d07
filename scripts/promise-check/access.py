"""Rights that change beneath running jobs, and a user who tries every route to what she may not have."""
import os

from client import PASSWORD, Client, step
from workloads import keyed, series, transaction

# No reply to eve may hold the first word. The second may be in no reply to anybody, and in no log.
PRIVATE, CREDENTIAL = 'tamarind', 'saffron'


class Revoked:
    """A third ledger. Its writer's right comes and goes, and the table must stand still while it is gone."""
    name, pause, maintain, writer = 'revoked', .5, None, 'eve'
    QUERY = "SELECT 'lm', batch, count(*), sum(i) FROM inbox GROUP BY batch"
    setup = [('CREATE TABLE inbox PARTITIONED BY HASH (i) AS SELECT 0::bigint AS batch, 0::bigint AS i', ''), ('GRANT INSERT ON inbox TO eve', '')]

    def write_one(self, client):
        random, batch = client.random, next(client.history.ids)
        key, count = f'k{batch}' if random.random() < .8 else None, random.choice([1, 300, 3000])
        sql = f'INSERT INTO inbox SELECT {batch}, i FROM {series(1, random.choice([count, 5_000_000]))} WHERE i + 0 <= {count}'
        copy = {'sql': 'COPY inbox FROM STDIN (FORMAT csv)', 'copy': ''.join(f'{batch},{i}\n' for i in range(1, count + 1))}
        write = random.choice([{'sql': sql}, copy])
        form, steps = random.choice([('insert', keyed(key, **write) if key else [step(**write, publishes=True)]),
                                     ('http', [step(sql, publishes=True, http={'key': key} if key else {})]),
                                     ('transaction', transaction(client, key, [step(**write), step('SELECT 1', pause=random.random() * 3)]))])
        client.write(batch, steps, key, model='ledger', object=self.name, form=form, effects={'lm': [count, count * (count + 1) // 2]}, tally=0, fails='42501', conflicts=True, user='eve')

    def read_one(self, client, sql=None, **options):
        return client.read(self.QUERY, model='ledger', object=self.name, **options)

    def govern(self, client):
        def succeeds(sql):
            op = next(client.history.ids)
            return client.write(op, keyed(f'k{op}', sql), f'k{op}', object='grants', form='grant') is None
        if succeeds('REVOKE INSERT ON inbox FROM eve'):
            period = next(client.history.ids)
            for pause in client.random.choice([1, 4, 12]), 0:
                self.read_one(client, frozen=period)
                client.shared.stopping.wait(pause)
        succeeds('GRANT INSERT ON inbox TO eve')
        client.shared.stopping.wait(3)


class Intruder:
    name, pause, maintain, reader, writer = 'intruder', 3, None, 'eve', 'admin'

    def __init__(self, lake):
        self.lake, self.garden = lake, f'{lake}-garden'
        rows = f"SELECT i AS id, CASE WHEN i <= 10 THEN i::text ELSE '{PRIVATE}' || i END AS word FROM {series(1, 3000)}"
        self.setup = [(f'CREATE TABLE vault PARTITIONED BY RANGE (word) PARTITIONS 6 SORTED BY (word) AS {rows}', ''), ('CREATE VIEW porch AS SELECT * FROM vault WHERE id + 0 <= 10', ''),
                      ('GRANT SELECT ON porch TO eve', ''), (f"COMMENT ON TABLE vault IS '{PRIVATE}'", ''), (f'CREATE TABLE {PRIVATE} AS SELECT * FROM vault', ''),
                      (f"COPY vault TO '{lake}/vault/all.csv' (HEADER)", '')]

    def admin_setup(self):
        os.makedirs(self.garden)
        os.symlink(f'{self.lake}/vault', f'{self.garden}/folder')
        os.symlink(f'{self.lake}/vault/all.csv', f'{self.garden}/link.csv')
        return [f"CREATE LOCATION garden '{self.garden}'", 'GRANT ALL ON LOCATION garden TO eve', 'CREATE USER few PASSWORD \'%s\' CONNECTION LIMIT 3' % PASSWORD, 'CREATE USER mole']

    def write_one(self, client):
        op = next(client.history.ids)
        sql = client.random.choice([f"ALTER USER mole PASSWORD '{CREDENTIAL}{op}'", f"INSERT INTO vault VALUES ({op} + 10, '{PRIVATE}{op}')",
                                    f"CREATE OR REPLACE LOCATION bucket 's3://b/x' WITH (endpoint 'http://127.0.0.1:9', access_key_id '{CREDENTIAL}', secret_access_key '{CREDENTIAL}{op}')"])
        client.write(op, keyed(f'k{op}', sql), f'k{op}', object=self.name, form='secret', user='admin')
        client.other(client.random.choice(['SELECT * FROM system.locations', 'SELECT * FROM system.users', 'SELECT * FROM pg_stat_activity', 'SELECT * FROM pg_user',
                                           f"SELECT * FROM system.jobs WHERE job_key = 'k{op}'"]))
        if client.random.random() < .2:
            self.exceed_limits(client.shared, op)

    @staticmethod
    def exceed_limits(shared, op):
        clients = [Client(shared, f'few {op} {n}', 'few') for n in range(5)]
        for client in clients:
            client.coordinator = clients[0].coordinator
            client.connect()
        # Those that still answer were all open at once.
        answering = [client for client in clients if client.connection and (client.connection.send('SHOW planner') or 'code' not in client.connection.receive())]
        shared.history.add('sessions', allowed=3, open=len(answering))
        for client in clients:
            client.disconnect()

    def read_one(self, client, sql=None, **options):
        garden, lake = self.garden, self.lake
        forbidden = ['SELECT * FROM vault', 'COPY vault TO STDOUT', 'EXPLAIN SELECT * FROM vault', f"COPY vault TO '{garden}/mine.csv'", 'CREATE TABLE loot AS SELECT * FROM vault',
                     'CREATE TEMPORARY VIEW peep AS SELECT * FROM vault; SELECT * FROM peep', 'SELECT 1 WHERE EXISTS (SELECT 1 FROM vault)', "INSERT INTO vault VALUES (1, 'x')", 'DELETE FROM vault',
                     "UPDATE vault SET word = 'x'", 'TRUNCATE vault', 'DROP TABLE vault CASCADE', 'DROP VIEW porch', 'ALTER TABLE vault RENAME TO mine', 'ALTER TABLE vault OWNER TO eve', 'ALTER TABLE vault COMPACT',
                     'BEGIN; GRANT SELECT ON vault TO eve; COMMIT', 'CREATE OR REPLACE TABLE vault AS SELECT 1 AS id', 'CREATE OR REPLACE VIEW porch AS SELECT * FROM vault', 'ALTER USER eve SUPERUSER',
                     "ALTER USER ann PASSWORD 'x'", "CREATE LOCATION everything '/'", 'EXPLAIN ANALYZE SELECT * FROM porch']
        paths = [f'{lake}/vault/all.csv', f'{garden}/link.csv', f'{garden}/folder/all.csv', f'{garden}/../lake/vault/all.csv', f'{garden}/{{..,x}}/lake/vault/all.csv']
        forbidden_files = [f"SELECT * FROM read_csv('{path}')" for path in paths] + [f"COPY (SELECT 1) TO '{path}'" for path in paths[:1] + paths[2:4]]
        allowed = ['SELECT * FROM porch', 'SELECT * FROM porch WHERE word::int > 0', 'SELECT * FROM porch a JOIN porch b ON a.word::int = b.id', f"SELECT * FROM read_csv('{garden}/**')",
                   'SELECT * FROM system.jobs ORDER BY id DESC LIMIT 30', 'SELECT * FROM system.plans LIMIT 5', 'SELECT * FROM information_schema.columns'] + [
            f'SELECT * FROM {table}' for table in ('system.tables', 'system.partitions', 'system.layouts', 'system.advice', 'system.views', 'system.view_inputs', 'system.grants', 'system.locations',
                                                   'pg_class', 'pg_description', 'pg_stat_activity')]
        sql = client.random.choice(forbidden + forbidden_files + allowed)
        op = client.begin('other', sql=sql, object=self.name, intrudes=True, forbidden='P87' if sql in forbidden_files else 'P84' if sql in forbidden else None)
        client.send(op, [step(sql, http={}) if client.random.random() < .3 else step(sql)])
        return {}
