# Open: rank 2.
"""Security: a range table keeps the bounds that it took from another table, so a GRANT on it gives away a few keys of that other table.

Promise: docs/sql.md: range bounds are values of rows, and are shown "only to those who may read the table".
Shown: an owner grants SELECT on (1) two rows that she copied from a closed table, and (2) a new table whose declared bound the closed table has too. The reader
finds keys of the closed table in the layout of the first, and in that of a copy of the second.
Cause: whether bounds may be taken over is decided for the user who creates a table. Nothing records where they came from, so a later GRANT cannot tell.
Until it is fixed: share through a view, or declare a hash layout for the table. See journal/bugs/access-granted-table-carries-bounds.md.
"""
from _security import users
from harness import cluster, expect, main


def reproduce():
    with cluster() as c:
        ann, mal = users(c, 'ann', 'mal')
        ann.run("CREATE TABLE staff (id int, pin text) PARTITIONED BY RANGE (pin) BOUNDS ('m')",
                "INSERT INTO staff SELECT i, CASE WHEN i < 3 THEN 'open' ELSE 'secret' END || i FROM generate_series(1, 30000) g(i)",
                'ALTER TABLE staff SPLIT LARGE PARTITIONS TARGET 10000 ROWS',
                'CREATE TABLE part AS SELECT * FROM staff WHERE id < 3',
                "CREATE TABLE other (x text) PARTITIONED BY RANGE (x) BOUNDS ('m')",
                "INSERT INTO other VALUES ('a'), ('z')",
                'GRANT SELECT ON part, other TO mal')
        mal.run('CREATE TABLE copied AS TABLE other')
        for table in ('part', 'copied'):
            layout = str(mal.rows(f"SELECT layout FROM system.tables WHERE name = '{table}'"))
            expect(f'the layout of {table} has no key of the closed table', 'secret' not in layout, layout)


main(reproduce)
