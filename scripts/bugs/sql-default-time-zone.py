# Open: rank 1.
"""Wrong answer: a DEFAULT of type TIMESTAMPTZ ignores a SET TIME ZONE earlier in the same message, so every row stores another instant.

Promise: docs/sql.md: a statement "means what it means in PostgreSQL". docs/types.md mentions this difference, but nothing tells the user
when it happens.
Shown: `SET TIME ZONE 'Europe/Berlin'; ALTER TABLE t ADD COLUMN noon timestamptz DEFAULT '2024-03-01 12:00'` in one message, as
`psql -c` and migration tools send it, gives all rows 13:00 in Berlin. Sent as two messages, it gives 12:00.
Cause (read from the code): sql/statement/ColumnDefinitionParser.java converts the literal while the whole message is parsed, before its SET has run.
Fix: keep the UntypedConstant until the statement is bound, as ALTER COLUMN ... SET DEFAULT does.
"""
from harness import cluster, expect_equal, main

ZONE, NOON = "SET TIME ZONE 'Europe/Berlin'", [('2024-03-01 12:00:00+01',)]


def reproduce():
    with cluster() as c:
        s = c.session()
        s.run('CREATE TABLE t (k int)', 'INSERT INTO t VALUES (1)', ZONE, "ALTER TABLE t ADD COLUMN a timestamptz DEFAULT '2024-03-01 12:00'")
        expect_equal('control: two messages', s.outcome('SELECT a::text FROM t'), NOON)
        s = c.session()
        s.run(f"{ZONE}; ALTER TABLE t ADD COLUMN b timestamptz DEFAULT '2024-03-01 12:00'")
        expect_equal('ADD COLUMN in the same message', s.outcome('SELECT b::text FROM t'), NOON)
        s = c.session()
        s.run(f"{ZONE}; CREATE TABLE u (k int, a timestamptz DEFAULT '2024-03-01 12:00')", 'INSERT INTO u (k) VALUES (1)')
        expect_equal('CREATE TABLE in the same message', s.outcome('SELECT a::text FROM u'), NOON)


main(reproduce)
