# Open: rank 2.
"""Wrong answer: a parameter without a declared type is read anew in each place, a DEFAULT or a prepared literal is converted in another time zone than in PostgreSQL, and grouping sets that have both a column and a function of it can give a second function the wrong NULLs.

Promise: docs/sql.md: a query means what it means in PostgreSQL.
Cause: statements are bound again for each execution and in another order than PostgreSQL's; a DEFAULT is stored as a value; keys are matched after functions have been written in terms of others.
Until it is fixed: declare the parameter's type, write the offset in the literal, and apply the second function in an outer query. See journal/bugs/sql-rare-readings-differ.md.
"""
from _sql import session
from harness import main


def reproduce():
    with session() as s:
        s.run('CREATE TABLE t (day date, at timestamp, name text, weight real)', "INSERT INTO t VALUES ('2024-01-01', '2024-01-01', 'a', 0.1)",
              'PREPARE twice AS SELECT count(*) FROM t WHERE day = $1 AND at = $1')
        s.gives_or_refuses("EXECUTE twice('2024-01-01 10:00')", 1)
        s.gives_or_refuses("SELECT count(matches) FROM (SELECT name ILIKE 'A' AS matches FROM t GROUP BY GROUPING SETS (name, lower(name), lower(name))) q", 1)
        s.gives_or_refuses('SELECT count(*) FROM t WHERE weight IN (0.1, (SELECT 0.2))', 1)
        s.run("SET TIME ZONE 'Asia/Tokyo'", "PREPARE start AS SELECT TIMESTAMPTZ '2024-01-01'")
        accepted = s.accepts("CREATE TABLE u (k int, at timestamptz DEFAULT TIMESTAMP '2024-01-01')")
        s.run("SET TIME ZONE 'UTC'")
        s.gives_or_refuses('EXECUTE start', '2023-12-31 15:00:00+00')
        if accepted:
            s.run('INSERT INTO u (k) VALUES (1)')
            s.gives('SELECT at FROM u', '2024-01-01 00:00:00+00')


main(reproduce)
