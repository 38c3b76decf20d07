# Open: rank 1.
"""Wrong answer: CREATE TABLE ... FROM STDIN silently forgets the NOT NULL, VARCHAR(n) and DEFAULT that it declares.

Promise: docs/sql.md gives the statement as `CREATE TABLE t (column type [NOT NULL] [DEFAULT literal], ...) [layout] [FROM STDIN (options)]`, and says
"NOT NULL (23502) and VARCHAR(n) (22001) are checked for every row written."
Shown: after `CREATE TABLE t (a int NOT NULL, b varchar(3) DEFAULT 'x') FROM STDIN`, an INSERT of (NULL, 'abcdef') succeeds, and an INSERT that
leaves b out stores NULL in place of 'x'. Only the rows of the first statement are checked.
Cause (read from the code): coordinator/statement/CopyFromPlanner.java, asWrite, runs it as a CREATE TABLE AS of the loaded rows, and
SinkOperatorBuilder.fields gives such a table no constraints.
Fix: publish the table with the declared fields.
"""
import io

from harness import cluster, expect_equal, main

COLUMNS = "(a int NOT NULL, b varchar(3) DEFAULT 'x')"


def reproduce():
    with cluster() as c:
        s = c.session()
        s.run(f'CREATE TABLE plain {COLUMNS}')
        s.connection.cursor().copy_expert(f'CREATE TABLE filled {COLUMNS} FROM STDIN (FORMAT csv)', io.StringIO('1,abc\n'))
        for table, what in ('plain', 'control: without FROM STDIN'), ('filled', 'with FROM STDIN'):
            expect_equal(f'{what}, NOT NULL', str(s.outcome(f"INSERT INTO {table} VALUES (NULL, 'a')"))[:5], '23502')
            expect_equal(f'{what}, VARCHAR(3)', str(s.outcome(f"INSERT INTO {table} VALUES (2, 'abcdef')"))[:5], '22001')
            s.run(f'INSERT INTO {table} (a) VALUES (3)')
            expect_equal(f'{what}, DEFAULT', s.outcome(f'SELECT b FROM {table} WHERE a = 3'), [('x',)])


main(reproduce)
