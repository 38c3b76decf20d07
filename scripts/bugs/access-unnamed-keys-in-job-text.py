# Open: rank 3.
"""Security: a key that is passed to read_csv or read_parquet without a name, or joined into its URL by an expression, stays in system.jobs.

Promise: docs/external-files.md, of a location's credentials: "The values of options appear in no system table, plan, log or error."
Shown: such queries fail, and a user with SELECT on system.jobs reads the key in their text. The same mistakes in CREATE LOCATION leave nothing.
Cause: sql/.../lexer/PasswordHashing.java knows a credential by the word before it, or by a whole URL in one string. These texts have neither, and they parse.
Until it is fixed: give credentials only to CREATE LOCATION. See journal/bugs/access-unnamed-keys-in-job-text.md.
"""
from _security import is_error, users
from harness import cluster, expect, main

STATEMENTS = [
    ('control: a location with an unnamed key', "CREATE LOCATION lake 's3://b' WITH ('k', '{}')"),
    ('control: a location with an expression as its key', "CREATE LOCATION lake 's3://b' WITH (access_key_id 'k', secret_access_key 'a' || '{}')"),
    ('control: a location with an expression as its URL', "CREATE LOCATION lake 's3://k:' || '{}' || '@b'"),
    ('read_csv with an unnamed key', "SELECT * FROM read_csv('s3://b/day.csv', 'k', '{}')"),
    ('read_parquet with an unnamed key', "SELECT * FROM read_parquet('s3://b/day.parquet', 'k', '{}')"),
    ('read_csv with an expression as its URL', "SELECT * FROM read_csv('s3://k:' || '{}' || '@b/day.csv')"),
]


def reproduce():
    with cluster(workers=2) as c:
        admin = c.session()
        watcher, = users(c, 'watcher')
        admin.run('GRANT SELECT ON system.jobs TO watcher')
        for number, (what, sql) in enumerate(STATEMENTS):
            secret = f'hunter{number}hunter'
            assert is_error(admin.outcome(sql.format(secret)))
            kept = [row for row in watcher.rows('SELECT sql_text, error FROM system.jobs') if secret in str(row)]
            expect(f'{what}: system.jobs does not have the secret', not kept, kept and kept[0][0])


main(reproduce)
