# Open: rank 3.
"""Security: a user with no right on a table can hold on to it, so that its owner cannot free its space and cannot be dropped.

Promise: docs/sql.md: only a table's owner may "grant or revoke on it", and "Otherwise the error is 42501". max_stored_bytes counts "the tables that the user
owns", and "A table can always be dropped". DROP USER fails only "while the user owns a table".
Shown: a user sends BEGIN; GRANT SELECT ON theirs TO me. It is refused with 42501, but the transaction now has a private copy of the table, for as long as the
session stays open. The owner drops the table and owns nothing, yet the copy keeps its files and counts against the owner's limit, so the owner's next job
fails with 53400, and DROP USER says that the user still owns the dropped table. Nothing shows who holds it. One GRANT may name any number of tables, and
ALTER TABLE ... OWNER TO does the same.
Cause: catalog/schema/NamespaceEditor.java, onKeys, calls Namespace.keyForChange, which makes the copy, before AccessCommandExecutor has checked
the right. So a command that fails does change something. Confirmed by this script.
Fix: check ownership on the names first, and make copies only once every check has passed.
"""
from _security import is_error, users
from harness import cluster, expect, expect_equal, main

ROWS = 'AS SELECT md5(i::text) AS a FROM generate_series(1, 100000) g(i)'  # About 3 MB.


def reproduce():
    with cluster() as c:
        admin = c.session()
        ann, mal = users(c, 'ann', 'mal')
        admin.run("ALTER USER ann SET max_stored_bytes = '5MB'")
        ann.run(f'CREATE TABLE monday {ROWS}', 'DROP TABLE monday')
        expect_equal('control: dropping a table makes room for the next', ann.outcome(f'CREATE TABLE tuesday {ROWS}'), None)

        mal.run('BEGIN')
        expect('control: the GRANT is refused', is_error(mal.outcome('GRANT SELECT ON tuesday TO mal'), '42501'))
        ann.run('DROP TABLE tuesday')
        expect_equal('dropping a table still makes room for the next', ann.outcome(f'CREATE TABLE wednesday {ROWS}'), None)
        ann.run('DROP TABLE IF EXISTS wednesday')
        expect_equal('a user who owns nothing can be dropped', admin.outcome('DROP USER ann'), None)


main(reproduce)
