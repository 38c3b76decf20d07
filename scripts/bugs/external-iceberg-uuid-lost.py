# Open: rank 1.
"""Lost data: CREATE TABLE AS into Iceberg confirms a UUID column and stores none of it, and shifts the values of later columns.

Promise: docs/iceberg.md says that uuid "cannot be written", so the statement should be refused. docs/guarantees.md, promise 1.
Shown: CREATE TABLE lake.n.last AS SELECT id, token succeeds, and every token reads as NULL. If the UUID column is not the last one,
each later column gets the values of the one before it: (token uuid, a bytea, b bytea) reads back as (NULL, the token's bytes, a).
With other types after it the table cannot be read, or the job fails with XX000.
Cause (confirmed): iceberg/.../IcebergWrite.java, create, calls the constructor of IcebergAppendTarget, which drops the columns that
are not IcebergTypes.isExact. Only IcebergAppendTarget.open, for INSERT, refuses them. The rows keep all their columns, and
PartitionedFileWriter.write takes the first ones by position.
Fix: write UUIDs, or refuse the statement before a table is created.
"""
from _files import create_lake
from harness import cluster, expect, expect_equal, main


def reproduce():
    with cluster() as c:
        s = c.session()
        create_lake(s, f'{c.scratch}/lake')
        s.run("CREATE TABLE t AS SELECT 1 AS id, md5('x')::uuid AS token, 'first'::bytea AS a, 'second'::bytea AS b")
        for name, columns in [('control', 'id, a, b'), ('last', 'id, token'), ('first', 'token, a, b')]:
            texts = ', '.join(f'{column}::text' for column in columns.split(', '))
            created = s.outcome(f'CREATE TABLE lake.n.{name} AS SELECT {columns} FROM t')
            if created is None or name == 'control':
                expect_equal(f'{name}: ({columns}) reads back as it was written',
                             s.outcome(f'SELECT {texts} FROM lake.n.{name}'), s.rows(f'SELECT {texts} FROM t'))
            else:
                expect(f'{name}: ({columns}) is refused clearly', created.startswith('0A000'), created)


main(reproduce)
