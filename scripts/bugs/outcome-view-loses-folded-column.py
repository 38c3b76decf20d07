# Open: rank 2.
"""Wrong answer: a column that a view needs can be dropped without CASCADE, and the view then reads NULL for it, and shows other rows.

Promise: docs/schemas-and-transactions.md, a view "stands in the way of a DROP without CASCADE", and "If the new table lacks a column
that the view uses, reading the view is an error".
Shown: admin creates a view that shows admin all rows, and others those that are not secret. Ana sees one row of two. Then the column `secret` is
dropped, or the table is replaced by one that calls it something else. Neither is refused, and ana now sees both rows. A view that
depends on the time behaves alike: a column that it will need in a few seconds can be dropped, and is then NULL.
Cause (confirmed): sql/.../bind/ViewDefinitionBinder.java, columns, marks as `used` only what the normalized plan still scans. That plan has
current_user and now() folded to their values at CREATE VIEW. RelationBinder.asKnownTo puts NULL in place of a missing column that is not `used`.
Fix: record every column that the view's text refers to, when its names are bound and before any rewrite.
"""
import time

from _session import column, failed
from harness import cluster, expect, expect_equal, main


def reproduce():
    with cluster() as c:
        s = c.session()
        s.run("CREATE USER ana PASSWORD 'secret'")
        ana = c.session(0, 'ana', 'secret')
        for what, change in [('DROP COLUMN', 'ALTER TABLE doc DROP COLUMN secret'),
                             ('CREATE OR REPLACE', 'CREATE OR REPLACE TABLE doc AS SELECT id, secret AS is_secret FROM doc')]:
            s.run('DROP TABLE IF EXISTS doc CASCADE', 'CREATE TABLE doc (id int, secret boolean)', 'INSERT INTO doc VALUES (1, NULL), (2, true)',
                  "CREATE VIEW shown AS SELECT id FROM doc WHERE current_user = 'admin' OR secret IS NOT TRUE", 'GRANT SELECT ON shown TO ana')
            expect_equal('control: ana sees one row', column(ana, 'SELECT id FROM shown'), [1])
            s.outcome(change)
            rows = column(ana, 'SELECT id FROM shown')
            expect(f'after {what} ana sees the same row, or gets an error', rows == [1] or failed(rows), f'she sees {rows}')

        [(soon,)] = s.rows("SELECT (now() + interval '3 seconds')::text")
        s.run('CREATE TABLE rates AS SELECT 10 AS old_price, 12 AS new_price',
              f"CREATE VIEW price AS SELECT CASE WHEN now() < '{soon}' THEN old_price ELSE new_price END AS price FROM rates")
        s.outcome('ALTER TABLE rates DROP COLUMN new_price')
        time.sleep(3)
        rows = s.outcome('SELECT price FROM price')
        expect('a view that depends on the time gives its price, or an error', rows == [(12,)] or failed(rows), f'it gives {rows}')


main(reproduce)
