"""Sequences whose model is a real PostgreSQL. It also decides which of their statements must fail, and with which code."""
from client import step
from workloads import Sequence, change, layout, series

TEXTS = ['', ' ', 'a,b', 'say "no"', 'back\\slash', '\\N', '\\.', 'two\nlines', 'tab\there', 'cr\rhere', 'NULL', 'é', '\U0001f69a', '\uffff', 'end ', "it's"]
DOUBLES = ['NaN', '-0', '0', 'Infinity', '-Infinity', '1e-310', '0.1', '1e300']


def as_csv(value):
    return '' if value is None else '"%s"' % value.replace('"', '""')


def as_text(value):
    return '\\N' if value is None else value.replace('\\', '\\\\').replace('\n', '\\n').replace('\r', '\\r').replace('\t', '\\t')


class Values(Sequence):
    """Awkward values of every type, as keys of layouts too, and writes of which one row breaks a constraint or overflows."""
    name, engine, absent, next_id = 'values', 'postgres', ['22003', '22012'], 1501
    KEYS = ['f', 't', 'd', 'at', 'u', 'y', 'r', 's']

    @staticmethod
    def rows(first, last):
        return (f"SELECT i, i * 7919 % 20001 / 8.0 - 1000, CASE i % 19 WHEN 0 THEN 'NaN' WHEN 1 THEN '-0' WHEN 2 THEN 'Infinity' WHEN 3 THEN NULL ELSE (i % 7 - 3)::float8 / 4 END, "
                "CASE WHEN i % 3 = 0 THEN (i % 2 * 2 - 1) * 1152921504606846976 ELSE i END, repeat('é', i % 9), nullif(chr(65 + i % 5 * 13000 % 50000) || i % 11, 'A0'), "
                "TIMESTAMPTZ '1969-12-31 23:59:59.999999+00' + i % 23 * INTERVAL '7 hours', md5((i % 29)::text)::uuid, decode(left(md5((i % 17)::text), i % 3 * 2), 'hex'), "
                f"(i % 13 / 10.0)::real FROM {series(first, last)}")

    setup = [('CREATE TABLE vt (id bigint NOT NULL, d numeric(9, 3), f double precision, g double precision, s varchar(12), t text, at timestamptz, u uuid, y bytea, r real)',
              'PARTITIONED BY HASH (f) SORTED BY (f)'), (f'INSERT INTO vt {rows(1, 1500)}', '')]
    # The sum of DOUBLEs must be the exact one, rounded once.
    twins = {'SELECT sum(g) FROM vt': 'SELECT sum(g::bigint)::float8 FROM vt', 'SELECT t, sum(g) FROM vt GROUP BY t': 'SELECT t, sum(g::bigint)::float8 FROM vt GROUP BY t'}

    def __init__(self, lake):
        self.lake = lake

    def read_one(self, client, sql=None, **options):
        """Some readings go by way of a file."""
        if options or client.random.random() < .9:
            return super().read_one(client, sql, **options)
        url = f"{self.lake}/values/{next(client.history.ids)}{client.random.choice(['', '.parquet', '.csv.gz'])}"
        columns = 'id bigint, d numeric(9, 3), f double, g double, s text, t text, at timestamptz, u uuid, y bytea, r real'
        back = f"read_csv('{url}', header => false, columns => '{columns}')" if 'csv' in url else f"read_parquet('{url}')"
        op = client.begin('read', sql='SELECT * FROM vt', how='exported', planner='aware', model='sequence', object=self.name, ordered=False, absent=[], outside=True)
        return client.send(op, [step(f"COPY vt TO '{url}'", snapshot=True), step(f'SELECT * FROM {back}', answer=True)])

    def queries(self, random):
        key = random.choice(self.KEYS[1:])
        return list(self.twins) + [
            'SELECT * FROM vt ORDER BY id NULLS LAST', 'SELECT id, t FROM vt ORDER BY t DESC, f, id NULLS LAST', 'SELECT f + 0, count(*), sum(d), min(t), max(s) FROM vt GROUP BY f',
            f'SELECT {key}, count(*), count(DISTINCT f), sum(d * 1.5) FROM vt GROUP BY {key}',
            f'SELECT count(*), sum(a.id) FROM vt a JOIN (SELECT DISTINCT {key} FROM vt WHERE id % 7 = 0) b USING ({key})',
            'SELECT count(*), sum(a.id) FROM vt a JOIN (SELECT DISTINCT f FROM vt WHERE id % 5 = 0) b ON a.f = b.f',
            f'SELECT sum(n * id) FROM (SELECT id, rank() OVER (PARTITION BY {key} ORDER BY f DESC) AS n FROM vt) w',
            f"SELECT count(*), sum(id) FROM vt WHERE f {random.choice(['=', '>', '<=', '<>'])} '{random.choice(DOUBLES)}'",
            f'SELECT sum(1000000 / (id - {random.randrange(1, 4000)})) FROM vt', f'SELECT max(id * {2 ** 63 // random.randrange(1500, 4000)}) FROM vt',
            'SELECT id % 9, array_agg(t ORDER BY t)::text, jsonb_agg(DISTINCT t)::text FROM vt GROUP BY 1',
            "SELECT part, n, count(*) FROM vt, unnest(string_to_array(t, ' ')) WITH ORDINALITY u (part, n) GROUP BY 1, 2",
            'WITH RECURSIVE r (id) AS (SELECT id FROM vt WHERE id % 97 = 0 UNION SELECT vt.id FROM vt JOIN r ON vt.id = r.id / 3) TABLE r',
            'COPY (SELECT * FROM vt WHERE id > 1400) TO STDOUT', 'COPY (SELECT * FROM vt WHERE id > 1400) TO STDOUT (FORMAT csv)']

    def next_changes(self, random):
        return [self.next_change(random) for _ in range(random.choice([1, 1, 1, 2]))]

    def next_change(self, random):
        first, r = self.next_id, random.randrange(31)
        self.next_id += 60
        rows = [[str(i), random.choice(['1.0005', '-0.0004', '999999.9994', '1e3', None]), random.choice(DOUBLES), random.choice(TEXTS + [None]), random.choice(TEXTS + [None]),
                 random.choice(['2024-02-29 12:00:00.0000005+05:30', '0001-01-01', None]), random.choice(['\\x00ff', '\\x', 'a\\\\b', None])] for i in range(first, first + 60)]
        if random.random() < .3:
            column, value = random.choice([(0, None), (1, '999999.9995'), (2, '1e999'), (3, 'thirteen long'), (5, '2023-02-29')])
            random.choice(rows)[column] = value
        options, separator, quote = random.choice([('', '\t', as_text), (' (FORMAT csv)', ',', as_csv)])
        copy, data = 'COPY vt (id, d, f, s, t, at, y) FROM STDIN' + options, ''.join(separator.join(map(quote, row)) + '\n' for row in rows)
        return random.choice(3 * [change(copy, [[copy, data]], copy=data)] + [
            change(f'INSERT INTO vt {self.rows(first, first + 59)}'), change(f'INSERT INTO vt (id) SELECT nullif(i, {first + r * 3}) FROM {series(first, first + 59)}'),
            change(f'UPDATE vt SET d = d * 30 WHERE id % 31 = {r}'), change(f"UPDATE vt SET s = s || 'xxx', f = -f WHERE id % 31 = {r}"),
            change(f'UPDATE vt SET id = nullif(id, {random.randrange(first)}) WHERE id % 3 = 0'),
            change(f"DELETE FROM vt WHERE f = '{random.choice(DOUBLES)}' AND id % 3 = {r % 3}"),
            change(f"MERGE INTO vt USING {series(first - 20, first + 20)} ON id = i WHEN MATCHED THEN UPDATE SET t = s, d = d + 0.0005 "
                   f"WHEN NOT MATCHED THEN INSERT (id, s) VALUES (i, repeat('x', i % {random.choice([13, 13, 14])}))".replace('g(i)', 'n(i)'))])

    def maintain(self, random):
        keys = [key for key in self.KEYS if key not in 'fr']
        key = random.choice(self.KEYS)
        return random.choice(['ALTER TABLE vt COMPACT', 'ALTER TABLE vt SPLIT PARTITION 0', f'ALTER TABLE vt SET {layout(random, keys, "f")}',
                              f'ALTER TABLE vt SET PARTITIONED BY {random.choice(["HASH", "RANGE"])} ({random.choice("fr")}) PARTITIONS 5',
                              f'ALTER TABLE vt ADD LAYOUT by_{key} PARTITIONED BY HASH ({key}) SORTED BY ({key})', f'ALTER TABLE vt REFRESH LAYOUT by_{key}'])


class Names(Sequence):
    """Tables, views and schemas that are made, renamed, moved and dropped, mostly in transactions."""
    name, engine, absent, conflicts, pause = 'names', 'postgres', ['42P01'], False, .6
    SCHEMAS = ['n1', 'n2', 'n3']
    LISTING = "SELECT table_schema, table_name, table_type FROM information_schema.tables WHERE table_schema IN ('n1', 'n2', 'n3')"
    setup = [('CREATE SCHEMA n1', ''), ('CREATE SCHEMA n2', ''), (f'CREATE TABLE n1.t1 AS SELECT i::bigint AS id, 1::bigint AS v FROM {series(1, 200)}', '')]
    schemas, relations = ['n1', 'n2'], ['n1.t1']

    def queries(self, random):
        a, b = (random.choice(self.relations or ['n1.t1']) for _ in range(2))
        return [self.LISTING, f'SELECT count(*), sum(id * v) FROM {a}', f'SELECT count(*), sum(id * v) FROM {b}', f'SELECT count(*), sum(a.v - b.v) FROM {a} a JOIN {b} b USING (id) WHERE id < 20']

    def write_one(self, client):
        """What exists is only a hint, which makes most statements valid."""
        self.relations = [f'{schema}.{name}' for schema, name, _ in client.other(self.LISTING).get('rows', [])]
        self.schemas = [name for name, in client.other("SELECT nspname FROM pg_namespace WHERE nspname IN ('n1', 'n2', 'n3')").get('rows', [])] or self.schemas
        super().write_one(client)

    def next_changes(self, random):
        relations, schemas = list(self.relations), list(self.schemas)
        return [change(sql) for _ in range(random.choice([1, 2, 3, 4, 6])) for sql in self.next_statements(random, relations, schemas)]

    def next_statements(self, random, relations, schemas):
        tables, n = [name for name in relations if '.t' in name], random.randrange(2, 50)

        def free(letter, among=schemas):
            names = [f'{schema}.{letter}{i}' for schema in among for i in range(1, 5)]
            return random.choice([name for name in names if name not in relations] or names)
        kind = random.choice(['table', 'view', 'view', 'replace view', 'rename', 'rename', 'swap', 'move', 'drop', 'drop', 'schema', 'rows', 'rows', 'column'])
        if kind == 'table' or not tables:
            source = f'SELECT id, (v + {n}) % 1000 AS v FROM {random.choice(relations)}' if relations and n % 2 else f'SELECT i::bigint AS id, {n}::bigint AS v FROM {series(1, 200)}'
            relations.append(free('t'))
            return [f'CREATE TABLE {relations[-1]} AS {source}']
        table, any_one = random.choice(tables), random.choice(relations)
        (schema, name), word = any_one.split('.'), 'TABLE' if any_one in tables else 'VIEW'
        if kind == 'view':
            relations.append(free('v'))
            return [f'CREATE VIEW {relations[-1]} AS SELECT id, v + {n} AS v FROM {any_one} WHERE id % {n} <> 0']
        if kind == 'replace view':
            return [f'CREATE OR REPLACE VIEW {any_one if word == "VIEW" else free("v")} AS SELECT id, v * 2 AS v FROM {table}']
        if kind in ('rename', 'move'):
            new = free(name[0], [schema]) if kind == 'rename' else f'{random.choice([each for each in schemas if each != schema] or ["n3"])}.{name}'
            relations[relations.index(any_one)] = new
            return [f'ALTER {word} {any_one} ' + ('RENAME TO ' + new.split('.')[1] if kind == 'rename' else 'SET SCHEMA ' + new.split('.')[0])]
        if kind == 'swap':
            other = random.choice([each for each in relations if each.startswith(f'{schema}.{name[0]}')])
            return [f'ALTER {word} {any_one} RENAME TO spare', f'ALTER {word} IF EXISTS {other} RENAME TO {name}', f'ALTER {word} {schema}.spare RENAME TO {other.split(".")[1]}']
        if kind == 'drop':
            relations.remove(any_one)
            return [f'DROP {word} {any_one}' + ' CASCADE' * (n % 3 > 0)]
        if kind == 'schema':
            new = next((each for each in self.SCHEMAS if each not in schemas), 'n3')
            if n % 4 == 0:
                relations[:] = [each for each in relations if not each.startswith(schema)]
                return [f'DROP SCHEMA {schema} CASCADE', f'CREATE SCHEMA {schema}']
            relations[:], schemas[:] = ([each.replace(schema, new) for each in names] for names in (relations, schemas))
            return [f'ALTER SCHEMA {schema} RENAME TO {new}']
        if kind == 'column':
            return random.choice([[f'ALTER TABLE {table} RENAME COLUMN {old} TO {new}' for old, new in (('v', 'x'), ('id', 'v'), ('x', 'id'))],
                                  [f'ALTER TABLE {table} DROP COLUMN v', f'ALTER TABLE {table} ADD COLUMN v bigint DEFAULT {n}']])
        return [random.choice([f'INSERT INTO {table} (id, v) SELECT id + 1, v % 1000 FROM {any_one} WHERE id % 50 = {n}', f'UPDATE {table} SET v = v + 1 WHERE id % 5 = {n % 5}',
                               f'DELETE FROM {table} WHERE id % 50 = {n}'])]

    def maintain(self, random):
        return f'ALTER TABLE {random.choice(self.relations or ["n1.t1"])} COMPACT'
