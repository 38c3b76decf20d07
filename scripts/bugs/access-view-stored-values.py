# Open: rank 1.
"""Security: values of a table reach a user who may read only a view that leaves them out, in plans and in range bounds.

Promise: docs/sql.md: EXPLAIN of a table needs SELECT on it, and "Range bounds are values of rows, so system.tables.layout shows them only to
those who may read the table". The documents' warning about views speaks only of rows and of errors, and not of columns that a view leaves out.
Shown: (1) A view counts the staff by salary and does not show the salaries. Its plan reads a second layout, and EXPLAIN prints
"keys omitted by by_salary ... where salary IN (777123)". (2) A view shows ten rows of a range-partitioned table. CREATE TABLE ... AS
from the view inherits the table's bounds, which are the keys of rows that the view leaves out, and the new table's owner reads them in system.tables. A table
has up to 10,000 such bounds.
Cause: (1) coordinator/statement/RequiredPrivileges.java gives EXPLAIN the privileges of running the statement, so a view's tables are
explained with its owner's rights. (2) A write without a declared layout records the scheme that
its plan delivered, whoever may read the table that the scheme came from. Both are confirmed by this script.
Fix: show a plan, or the constants that come from stored metadata, only to users who may read all its tables. Do not hand the bounds of a table that the
user may not read to a new table, or mark them so that they are never shown.
"""
from _security import is_error, users
from harness import cluster, expect, expect_equal, main


def reproduce():
    with cluster() as c:
        ann, mal = users(c, 'ann', 'mal')
        ann.run("CREATE TABLE staff PARTITIONED BY RANGE (passport) PARTITIONS 6 SORTED BY (passport) AS SELECT i AS id, 'P-' || md5(i::text) AS passport, "
                'CASE WHEN i % 3 < 2 THEN 777123 ELSE 900000 + i END AS salary FROM generate_series(1, 30000) g(i)',
                'ALTER TABLE staff ADD LAYOUT by_salary PARTITIONED BY HASH (salary)',
                'CREATE VIEW peers AS SELECT count(*) AS people FROM staff GROUP BY salary',
                'CREATE VIEW first_ten AS SELECT id, passport FROM staff WHERE id <= 10',
                'GRANT SELECT ON peers, first_ten TO mal')
        expect('control: the table is closed', is_error(mal.outcome('EXPLAIN SELECT * FROM staff'), '42501'))
        expect_equal('control: the view can be read', mal.outcome('SELECT max(people) FROM peers'), [(20000,)])

        plan = str(mal.outcome('EXPLAIN SELECT * FROM peers'))
        expect('EXPLAIN shows no salary', '777123' not in plan, plan[max(0, plan.find('777123') - 70):][:80])

        mal.run('CREATE TABLE copy_of_ten AS SELECT * FROM first_ten')
        layout = str(mal.outcome("SELECT layout FROM system.tables WHERE name = 'copy_of_ten'"))
        learned = [passport for passport, in ann.rows('SELECT passport FROM staff WHERE id > 10') if passport in layout]
        expect("the copy's layout shows no passport of a hidden row", not learned, learned)


main(reproduce)
