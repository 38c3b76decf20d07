# Open: rank 1.
"""Security: a user with no right on a range table can read its bounds, which are values of its rows.

Promise: docs/sql.md: "Range bounds are values of rows, so `system.tables.layout` shows them only to those who may read the table."
journal/growing-ranges.md: "A bound is a value from a row, so it passes only between tables of one owner."
Shown: alice's table is `PARTITIONED BY RANGE (email) BOUNDS ('m')`, and SPLIT LARGE PARTITIONS, which the system also runs by itself, adds
bounds from its rows. mallory creates a table of her own with the bound 'm', copies it with CREATE TABLE AS, and reads alice's addresses in the copy's
`system.tables.layout`. She needs to guess one bound, and may try as often as she likes.
Cause (read from the code): coordinator/statement/TableChangeBuilder.java, placed, asks FindLayoutsWithSameRouting for the tables of all owners.
RangeSliceChooser gives the new table the finer slices of any table whose bounds include its own. A CREATE TABLE AS then records those slices as its bounds.
Fix: adopt slices only from tables that the user may read.
"""
from harness import cluster, expect, main

SECRET = '@secret.example'


def reproduce():
    with cluster() as c:
        c.session().run("CREATE USER alice PASSWORD 'a'", "CREATE USER mallory PASSWORD 'm'")
        alice, mallory = c.session(user='alice', password='a'), c.session(user='mallory', password='m')
        alice.run("CREATE TABLE customers (email text) PARTITIONED BY RANGE (email) BOUNDS ('m')",
                  f"INSERT INTO customers SELECT 'n' || left(md5(i::text), 8) || '{SECRET}' FROM generate_series(1, 1000) g(i)",
                  'ALTER TABLE customers SPLIT LARGE PARTITIONS TARGET 300 ROWS')
        layouts = 'SELECT name, layout FROM system.tables'
        expect('control: the bounds are values of rows', SECRET in str(alice.rows(layouts)))
        expect('control: mallory may not read the table', str(mallory.outcome('SELECT * FROM customers')).startswith('42501')
               and SECRET not in str(mallory.rows(layouts)))
        mallory.run("CREATE TABLE bait (x text) PARTITIONED BY RANGE (x) BOUNDS ('m')", "INSERT INTO bait VALUES ('a'), ('z')",
                    'CREATE TABLE copy AS SELECT * FROM bait')
        seen = str(mallory.rows(layouts))
        expect("mallory sees none of alice's values", SECRET not in seen, seen)


main(reproduce)
