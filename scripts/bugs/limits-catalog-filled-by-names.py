# Open: rank 1.
"""Crash: an ordinary user stops the whole cluster for good with sixteen CREATE TABLE statements that have very long names.

Promise: docs/guarantees.md: "One statement does not take a node down". docs/sql.md, "Limits of size": beyond the limits a job fails with
54000, and "Nothing else is harmed". Any user may create tables, and has limits so that the others are safe.
Shown: CREATE TABLE z0 (<a name of 8 million letters> int), then z1, and so on. The tables are empty, so no limit of the user counts them.
Each is kept in every catalog member's heap, log and snapshot. A member of 400 MB exits with OutOfMemoryError at the sixteenth. The statements
are in the log, so it died again on each of five restarts, and nobody can drop the tables until it gets more memory. Of three members, two died at the ninth
statement. A larger heap only takes more statements, at under a second each. The names of tables and layouts, DEFAULT literals and range bounds have no limit either.
Cause: no limit applies to the bytes of a table's definition, or to their sum. sql/lexer/SqlLexer.java takes names of any length ("Names are
not cut to 63 bytes"). catalog/state/UserQuotaChecker.java, requireRoom, counts only the bytes of files. ObjectDefinitionStore has a limit, but
only for views, schemas and comments. The crash is confirmed for columns' names; the other carriers are read from the code.
Fix: limit the length of a name and the encoded size of one table's metadata. Count the catalog's memory for each owner, private
copies and temporary tables included, and refuse a change beyond a share of the heap before it enters the log.
"""
import time

from _security import Background, is_error, is_running, log_of, users
from harness import cluster, expect, expect_equal, main

NAME_CHARS = 8 << 20


def reproduce():
    with cluster() as c:
        ann, mal = users(c, 'ann', 'mal')
        ann.run('CREATE TABLE t AS SELECT 1 AS a')
        expect_equal('control: a table can be read', ann.outcome('SELECT a FROM t'), [(1,)])

        pid = c.nodes('catalog')[0]['pid']
        sent = 0
        while sent < 50 and is_running(pid):
            statement = Background(mal, f'CREATE TABLE z{sent} (c{sent}{"y" * NAME_CHARS} int)')
            sent += 1
            while statement.is_alive() and is_running(pid):
                statement.wait(0.2)
            if is_error(statement.result) and is_running(pid):
                print('refused:', statement.result[:150])
                break
        time.sleep(2)
        expect('the catalog outlives the statements', is_running(pid),
               f'it exited after {sent} of them: {log_of(c, "catalog-0").strip()[-70:]}')
        if is_running(pid):
            expect_equal("another user's table can be read", Background(ann, 'SELECT a FROM t').wait(30), [(1,)])


main(reproduce)
