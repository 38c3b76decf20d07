# Open: rank 2.
"""Security: a statement that fails keeps a location's credentials in system.jobs, where every user with SELECT on system.jobs reads them.

Promise: docs/external-files.md: "The values of options appear in no system table, plan, log or error." docs/iceberg.md: "The values appear in no job's text".
Shown: a superuser's CREATE LOCATION fails, with a comment between its first words or a wrong word among them, such as the CREATE EXTERNAL LOCATION of other systems.
Or a user passes a key to read_csv, as other systems allow. system.jobs.sql_text keeps the credentials for days, and so do the catalog's backups.
Cause: sql/lexer/PasswordHashing.java, PASSWORD_KEYWORD: the pattern needs CREATE and LOCATION with nothing but space between them. Of the secret options it
knows neither `secret` and `key_id` nor any catalog_ option, and `\\bpassword` does not match within catalog_password. A text that parses, and fails later, is
not cut at all. Confirmed by this script.
Fix: cut at any name in Location.OPTIONS or among its aliases. Refuse those names as options of read_csv and read_parquet in the parser, so that such a text is cut too.
"""
from _security import is_error, users
from harness import cluster, expect, main

STATEMENTS = [
    ('control: a bracket is missing', "CREATE LOCATION lake 's3://b' WITH (access_key_id 'k', secret_access_key '{}'"),
    ('a comment, and a misspelled option', "CREATE OR REPLACE -- the new token\n LOCATION lake 's3://b' WITH (catalog 'rest', catalog_url 'https://c', catalog_token '{}')"),
    ('a misspelled verb', "CRAETE LOCATION lake 's3://b' WITH (catalog 'jdbc', catalog_uri 'jdbc:postgresql://c/d', catalog_password '{}')"),
    ('CREATE EXTERNAL LOCATION', "CREATE EXTERNAL LOCATION lake 's3://b' WITH (key_id 'k', secret '{}')"),
    ('a key as an option of read_csv', "SELECT * FROM read_csv('s3://b/day.csv', access_key_id => 'k', secret_access_key => '{}')"),
]


def reproduce():
    with cluster() as c:
        admin = c.session()
        watcher, = users(c, 'watcher')
        admin.run('GRANT SELECT ON system.jobs TO watcher')
        for number, (what, sql) in enumerate(STATEMENTS):
            secret = f'hunter{number}hunter'
            assert is_error(admin.outcome(sql.format(secret)))
            kept = [row for row in watcher.rows('SELECT sql_text, error FROM system.jobs') if secret in str(row)]
            expect(f'{what}: system.jobs does not have the secret', not kept, kept and kept[0][0])


main(reproduce)
