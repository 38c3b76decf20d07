"""Sequences about large results, layouts that must be reused, and Iceberg tables that another engine changes."""
import json
import sqlite3
import struct
import uuid

from borrowed import BYTE_ARRAY, INT64, iceberg, parquet
from workloads import Sequence, change, series


class Pages(Sequence):
    """Results that stay on the workers while their client dawdles, so that faults strike between their rows."""
    name, pause, ROWS = 'pages', 60, 100_000
    setup = [('CREATE TABLE p (id bigint, v bigint, pad text)', 'PARTITIONED BY HASH (id) SORTED BY (id)'),
             (f'INSERT INTO p SELECT i, i * 7919 % 100003, md5(CAST(i AS text)) || md5(CAST(-i AS text)) FROM {series(1, ROWS)}', '')]

    def queries(self, random):
        return ['SELECT * FROM p', 'SELECT * FROM p ORDER BY v, id NULLS LAST', 'SELECT pad, count(*), max(v) FROM p GROUP BY pad',
                'SELECT a.id, b.pad FROM p a JOIN p b ON a.v = b.id', 'SELECT id, pad FROM p UNION SELECT v, pad FROM p WHERE id % 9 = 0',
                'SELECT pad, rank() OVER (PARTITION BY v % 100 ORDER BY id) FROM p']

    def read_one(self, client, sql=None, **options):
        return super().read_one(client, sql, **options or {'how': client.random.choice(['simple', 'http', 'cursor', 'held cursor']), 'dawdle': client.random.choice([1, 6])})

    def next_changes(self, random):
        return [change(random.choice([f'DELETE FROM p WHERE id % 997 = {random.randrange(997)}', f'UPDATE p SET v = v + 1 WHERE id % 11 = {random.randrange(11)}']))]

    def maintain(self, random):
        return 'ALTER TABLE p COMPACT'


class Reuse(Sequence):
    """Jobs over fitting layouts, a join whose input is far larger than it looks, and small files that nobody asks to merge."""
    name, pause, maintain, next_id = 'reuse', .6, None, 40001
    LAYOUT = 'PARTITIONED BY HASH (id) PARTITIONS 12 SORTED BY (id)'
    setup = [('CREATE TABLE ra (id bigint, v bigint)', LAYOUT), ('CREATE TABLE rb (id bigint, w bigint)', LAYOUT),
             (f'INSERT INTO ra SELECT i, i * 7919 % 40009 FROM {series(1, 40000)}', ''), (f'INSERT INTO rb SELECT i, i % 7 FROM {series(1, 60000)}', ''),
             ('CREATE TABLE rc AS SELECT id, max(v) AS v FROM ra GROUP BY id', ''), ('CREATE TABLE rd AS SELECT id, v FROM rc', '')]

    def queries(self, random):
        return ['SELECT count(*), sum(id * v) FROM rc', 'SELECT count(*), sum(id * v) FROM rd',
                'SELECT /* underestimated */ count(*), sum(w) FROM ra JOIN rb ON ra.v = rb.id WHERE ra.id / 1000000 = 0 AND ra.v / 1000000 = 0 AND (ra.id + ra.v) / 1000000 = 0']

    def next_changes(self, random):
        self.next_id += 100
        table, query = random.choice([('rc', 'SELECT ra.id, max(v + w) AS v FROM ra JOIN rb ON ra.id = rb.id GROUP BY ra.id'),
                                      ('rd', 'SELECT rc.id, rc.v + count(*) OVER (PARTITION BY rc.id) AS v FROM rc LEFT JOIN rb ON rb.id = rc.id')])
        return [random.choice(4 * [change(f'INSERT INTO ra SELECT i, i % 100 FROM {series(self.next_id - 100, self.next_id - 1)}')] + [
            change(f'DELETE FROM rb WHERE id % 997 = {random.randrange(997)}'),
            *2 * [change(f'CREATE OR REPLACE TABLE {table} /* in place */ AS {query}', [f'DROP TABLE {table}', f'CREATE TABLE {table} AS {query}'])]])]


def commit_elsewhere(client, name, what, twin, commit):
    """Records another engine's commit as a write."""
    op, start = client.begin('write', key=None, model='sequence', object=name, form='foreign', twin=twin), client.history.now()
    if committed := commit():
        times = {'start': start, 'end': client.history.now()}
        client.history.add('sending', op=op, manner='patient', code=None, message='', steps=[{'sql': what, 'publishes': True, 'tags': [], **times}], **times)
    return committed


class Foreign(Sequence):
    """The check plays the other engine. It changes columns, and alters the specs so that the older files' buckets and order become lies."""
    name, absent, outside, maintain, next_id = 'foreign', ['42703'], True, None, 3001
    setup = [(f'CREATE TABLE other.yard.{table} PARTITIONED BY BUCKET (id) PARTITIONS 16 SORTED BY (id NULLS FIRST) AS '
              f'SELECT i::bigint AS id, i::bigint * 7 % 3001 AS k, i % 11 AS c1 FROM {series(1, 3000)}', '') for table in 'ef']
    model_setup = [f'CREATE TABLE yard.{table} AS SELECT i AS id, i * 7 % 3001 AS k, i % 11 AS c1 FROM {series(1, 3000)}' for table in 'ef']

    def __init__(self, lake):
        self.catalog, self.columns = f'{lake}-foreign.db', ['c1']

    def twin(self, sql):
        return sql.replace('other.', '')

    def queries(self, random):
        key, n = random.choice(['id', 'k']), random.randint(1, 3)
        return ['SELECT * FROM other.yard.e', f'SELECT count(*), count(c{n}), sum(c{n}) FROM other.yard.e WHERE c{n} > 3 OR c{n} IS NULL', f'SELECT count(*) FROM other.yard.e WHERE c{n} IS NULL',
                f'SELECT count(*), sum(e.k * f.id) FROM other.yard.e e JOIN other.yard.f f ON e.{key} = f.id', f'SELECT {key}, count(*) FROM other.yard.e GROUP BY {key}',
                f'SELECT count(*) FROM other.yard.f WHERE id IN (SELECT {key} FROM other.yard.e)',
                f'SELECT sum(n * id) FROM (SELECT id, rank() OVER (PARTITION BY {key} ORDER BY id) AS n FROM other.yard.e) w', f'SELECT count(*) FROM other.yard.e WHERE {key} = {random.randrange(3000)}']

    def next_changes(self, random):
        self.next_id += 50
        sql = f'INSERT INTO other.yard.e ({", ".join(["id", "k"] + self.columns)}) SELECT i, i * 7 % 3001{", i % 17" * len(self.columns)} FROM {series(self.next_id - 50, self.next_id - 1)}'
        return [change(sql, [self.twin(sql)], private=False)]

    def write_one(self, client):
        if client.random.random() < .5:
            return super().write_one(client)
        with sqlite3.connect(self.catalog, timeout=60, isolation_level=None) as catalog:
            old, = catalog.execute("SELECT metadata_location FROM iceberg_tables WHERE table_name = 'e'").fetchone()
            with open(old.removeprefix('file:')) as file:
                metadata = json.load(file)
            columns = list(self.columns)
            what, twin = self.evolve(client.random, metadata, columns)
            folder, name = old.rsplit('/', 1)
            new = f'{folder}/{int(name[:5]) + 1:05}-{uuid.uuid4()}.metadata.json'
            with open(new.removeprefix('file:'), 'w') as file:
                json.dump(metadata, file)
            swap = 'UPDATE iceberg_tables SET metadata_location = ?, previous_metadata_location = ? WHERE metadata_location = ?'
            if commit_elsewhere(client, self.name, what, twin, lambda: catalog.execute(swap, (new, old, old)).rowcount):
                self.columns = columns

    @staticmethod
    def evolve(random, metadata, columns):
        """Returns what it did, and the same for SQLite."""
        fields = [dict(field) for field in next(schema for schema in metadata['schemas'] if schema['schema-id'] == metadata['current-schema-id'])['fields']]
        free, field = [name for name in ('c1', 'c2', 'c3') if name not in columns], random.choice(fields[2:] or [None])
        kind, twin = random.choice(['add'] * 2 * bool(free) + ['drop', 'widen'] * bool(field) + ['rename'] * bool(free and field) + ['buckets', 'order']), []
        if kind == 'buckets':
            metadata['partition-specs'][-1]['fields'][0].update({'source-id': random.choice([1, 1, 2]), 'transform': f'bucket[{random.choice([16, 32, 48])}]'})
        elif kind == 'order':
            metadata['sort-orders'][-1]['fields'][0].update({'source-id': random.choice([1, 2]), 'direction': random.choice(['asc', 'asc', 'desc'])})
        elif kind == 'add':
            metadata['last-column-id'] += 1
            fields.append({'id': metadata['last-column-id'], 'name': random.choice(free), 'required': False, 'type': 'int'})
            twin = [f'ALTER TABLE yard.e ADD COLUMN {fields[-1]["name"]} int']
        elif kind == 'drop':
            fields.remove(field)
            twin = [f'ALTER TABLE yard.e DROP COLUMN {field["name"]}']
        elif kind == 'rename':
            old, field['name'] = field['name'], random.choice(free)
            twin = [f'ALTER TABLE yard.e RENAME COLUMN {old} TO {field["name"]}']
        else:
            field['type'] = 'long'
        metadata['current-schema-id'] = max(schema['schema-id'] for schema in metadata['schemas']) + 1
        metadata['schemas'].append({'type': 'struct', 'schema-id': metadata['current-schema-id'], 'fields': fields})
        columns[:] = [field['name'] for field in fields[2:]]
        return kind, twin


class Deletes(Sequence):
    """Another engine deletes rows of an Iceberg table, rewrites its manifests and expires its snapshots. Keys that it has deleted come back with later appends."""
    name, outside, maintain, next_id, FIELD_ID = 'deletes', True, None, 10001, 9
    setup = [(f'CREATE TABLE lake_d.yard.t PARTITIONED BY BUCKET (id) PARTITIONS 4 SORTED BY (id NULLS FIRST) AS SELECT i::bigint AS id, 0 AS v FROM {series(1, 500)}', '')]
    model_setup = [f'CREATE TABLE yard.t AS SELECT i AS id, 0 AS v FROM {series(1, 500)}']

    def __init__(self, lake):
        self.folder = f'{lake}-deletes'

    def twin(self, sql):
        return sql.replace('lake_d.', '')

    def queries(self, random):
        return [f'SELECT {what} FROM lake_d.yard.t {how}' for what, how in (
            ('*', ''), ('count(*)', ''), ('sum(v)', 'WHERE v > 20'), ('id, count(*)', 'GROUP BY id'), ('count(*), sum(a.v)', 'a JOIN lake_d.yard.t b ON a.id = b.id'))]

    def next_changes(self, random):
        self.next_id += 100
        first = random.choice([self.next_id - 100, random.randrange(1, 400)])
        sql = f'INSERT INTO lake_d.yard.t SELECT i, {random.randrange(50)} FROM {series(first, first + 99)}'
        return [change(sql, [self.twin(sql)], private=False)]

    def write_one(self, client):
        random, path = client.random, f'{self.folder}/deletes-{uuid.uuid4()}.parquet'
        kind = random.choice(['append'] * 4 + ['equality', 'position', 'upkeep'])
        if kind == 'append':
            return super().write_one(client)
        table = 'var t = table("yard.t"); '
        builder = f'FileMetadata.deleteFileBuilder(t.spec()).withFormat(FileFormat.PARQUET).withFileSizeInBytes(new java.io.File("{path}").length())'
        twin, java = [], 't.rewriteManifests().clusterBy(_ -> 0).commit(); t.expireSnapshots().expireOlderThan(System.currentTimeMillis()).cleanExpiredFiles(false).commit();'
        if kind == 'equality':
            ids = sorted(random.sample(range(1, 500), 40))
            for bucket in ['', 0, 1, 2, 3]:
                with open(f'{path}{bucket}', 'wb') as file:
                    file.write(parquet(40, [('id', INT64, struct.pack('<40q', *ids), {self.FIELD_ID: 1})]))
            twin, java = [f'DELETE FROM yard.t WHERE id IN {tuple(ids)}'], (
                f'var delta = t.newRowDelta(); for (int b = 0; b < 4; b++) delta.addDeletes({builder}.ofEqualityDeletes(1).withPath("{path}" + b).withRecordCount(40)'
                '.withPartitionPath(t.spec().fields().get(0).name() + "=" + b).build()); delta.commit();')
        if kind == 'position':
            # A file is sorted, so its first row has its least id. Ids above 10,000 are there only once.
            listed = iceberg(self.folder, 'for (var f : files("yard.t")) IO.println(f.location() + " " + org.apache.iceberg.types.Conversions.fromByteBuffer(Types.LongType.get(), f.lowerBounds().get(1)));')
            if not (files := [line.split() for line in listed.splitlines() if int(line.split()[1]) > 10000]):
                return None
            data_file, least = random.choice(files)
            with open(path, 'wb') as file:
                file.write(parquet(1, [('file_path', BYTE_ARRAY, struct.pack('<i', len(data_file)) + data_file.encode(), {6: 0, self.FIELD_ID: 2147483546}),
                                       ('pos', INT64, bytes(8), {self.FIELD_ID: 2147483545})]))
            twin, java = [f'DELETE FROM yard.t WHERE id = {least}'], (
                f'for (var f : files("yard.t")) if (f.location().equals("{data_file}")) '
                f't.newRowDelta().addDeletes({builder}.ofPositionDeletes().withPath("{path}").withRecordCount(1).withPartition(f.partition()).build()).commit();')
        return commit_elsewhere(client, self.name, kind, twin, lambda: iceberg(self.folder, table + java) is not None)
