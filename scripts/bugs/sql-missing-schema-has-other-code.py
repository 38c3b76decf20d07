# Open: rank 3.
"""Broken promise: DROP and ALTER of a table or view in a schema that does not exist fail with 42P01, where PostgreSQL gives 3F000.

Promise: P26 of docs/promises.md: "Errors carry PostgreSQL's SQLSTATE".
Shown: each statement is sent to both. The promise check's seed 305 met it.
"""
from harness import Session, cluster, expect_equal, main, postgres

STATEMENTS = ['SELECT * FROM none.t', 'INSERT INTO none.t VALUES (1)', 'DELETE FROM none.t', 'CREATE TABLE none.t (k int)', 'DROP TABLE none.t', 'DROP VIEW none.v',
              'ALTER TABLE none.t RENAME TO u', 'ALTER VIEW none.v RENAME TO u', 'ALTER TABLE none.t SET SCHEMA public', 'ALTER TABLE none.t ADD COLUMN c int',
              'ALTER TABLE none.t RENAME COLUMN a TO b', 'TRUNCATE none.t', "COMMENT ON TABLE none.t IS 'x'", 'GRANT SELECT ON none.t TO PUBLIC']


def reproduce():
    with cluster() as c, postgres() as url:
        session, reference = c.session(), Session(url)
        for sql in STATEMENTS:
            expect_equal(sql, str(session.outcome(sql))[:5], str(reference.outcome(sql))[:5])


main(reproduce)
