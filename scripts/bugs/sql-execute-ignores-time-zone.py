# Open: rank 1.
"""Wrong answer: EXECUTE reads its TIMESTAMPTZ arguments in UTC instead of the session's zone, and stores another instant.

Promise: docs/types.md: "SET TIME ZONE decides ... how a text without an offset is read".
Shown: in a Berlin session, after `PREPARE add(timestamptz) AS INSERT INTO t VALUES ($1)`, `EXECUTE add('2024-01-01 00:00')` stores
01:00 in Berlin. A plain INSERT of the same text stores midnight. A TIMESTAMP or DATE as the argument is shifted too.
Cause: gateway/.../query/PreparedSqlStatement.java, parameters(List): unlike its twin for the Bind message, it does not run under
session.timeZone().apply. The effect is confirmed, and the cause is read from the code.
Fix: parse the arguments in the session's zone. Better still, cast each argument's typed value to the parameter's type rather than pass it through text.
"""
from _sql import session
from harness import main


def reproduce():
    with session() as s:
        s.run("SET TIME ZONE 'Europe/Berlin'", 'CREATE TABLE t (id int, at timestamptz)', "INSERT INTO t VALUES (1, '2024-01-01 00:00')",
              'PREPARE add(int, timestamptz) AS INSERT INTO t VALUES ($1, $2)', "EXECUTE add(2, '2024-01-01 00:00')",
              "EXECUTE add(3, TIMESTAMP '2024-01-01 00:00')", 'PREPARE find(timestamptz) AS SELECT id FROM t WHERE id = 1 AND at >= $1')
        s.control('SELECT at FROM t WHERE id = 1', '2024-01-01 00:00:00+01')
        s.gives('SELECT at FROM t WHERE id = 2', '2024-01-01 00:00:00+01')
        s.gives('SELECT at FROM t WHERE id = 3', '2024-01-01 00:00:00+01')
        s.gives("EXECUTE find(DATE '2024-01-01')", 1)


main(reproduce)
