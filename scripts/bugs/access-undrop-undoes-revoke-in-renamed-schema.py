# Open: rank 3.
"""Security: UNDROP gives a user back her grant although REVOKE on ALL TABLES has taken it since the DROP, if the schema had another name at that time.

Promise: P84, nobody reads what they have not been granted.
Cause (not traced): a dropped table seems to know its schema only by name.
"""
from harness import cluster, expect_equal, main


def reproduce() -> None:
    with cluster(workers=2) as c:
        s = c.session()
        s.run("CREATE USER bob PASSWORD 'secret'")
        for schema, other, what in (('a', 'a', 'control: under one name'), ('b', 'c', 'under another name')):
            s.run(f'CREATE SCHEMA {schema}', f'CREATE TABLE {schema}.t AS SELECT 1 AS n', f'GRANT USAGE ON SCHEMA {schema} TO bob',
                  f'GRANT SELECT ON {schema}.t TO bob', f'DROP TABLE {schema}.t')
            steps = [f'REVOKE ALL ON ALL TABLES IN SCHEMA {other} FROM bob']
            if other != schema:
                steps = [f'ALTER SCHEMA {schema} RENAME TO {other}', *steps, f'ALTER SCHEMA {other} RENAME TO {schema}']
            s.run(*steps, f'UNDROP TABLE {schema}.t')
            got = c.session(user='bob', password='secret').outcome(f'TABLE {schema}.t')
            expect_equal(f'{what}, the REVOKE holds', str(got)[:5], '42501')


main(reproduce)
