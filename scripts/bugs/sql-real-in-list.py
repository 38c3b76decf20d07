# Open: rank 1.
"""Wrong answer: `weight IN (0.1, 0.2)` finds no row of a REAL column, and NOT IN finds them all.

Promise: docs/sql.md: "a query means what it means in PostgreSQL with the C collation"; docs/types.md: "These follow PostgreSQL".
Shown: PostgreSQL gives a list of several constants one type together with the left side, which is REAL here. Stowage compares each
as a DOUBLE, so `DELETE ... WHERE weight NOT IN (0.1, 0.2)` deletes the rows that it should keep. Likewise a string in a list with a TIMESTAMP is cut to
a DATE, and `nullif(integer, real)` stays an integer, so that a division by it truncates.
Cause: sql/.../typing/ComparisonOperatorResolver.java, in: it types each candidate on its own. ConditionalFunctionResolver.nullIf widens
its result for a DOUBLE and a DECIMAL, but not for a REAL. The effect is confirmed, and the cause is read from the code.
Fix: unify the left side and the list's constants if there are two or more, as PostgreSQL does. Treat REAL like DOUBLE in nullIf.
"""
from _sql import session
from harness import main


def reproduce():
    with session() as s:
        s.run('CREATE TABLE t (id int, weight real, day date)',
              "INSERT INTO t VALUES (1, 0.1, '2024-03-30'), (2, 0.2, '2024-03-31'), (3, 0.3, NULL)")
        s.control("SELECT id FROM t WHERE weight IN ('0.1', '0.2') ORDER BY id", 1, 2)
        s.control('SELECT id FROM t WHERE weight = 0.1')  # A single comparison is of DOUBLEs in PostgreSQL too.
        s.gives('SELECT id FROM t WHERE weight IN (0.1, 0.2) ORDER BY id', 1, 2)
        s.gives("SELECT id FROM t WHERE day IN ('2024-03-31 10:00', TIMESTAMP '2024-03-30') ORDER BY id", 1)
        s.gives('SELECT id / nullif(2, weight) FROM t ORDER BY id', 0.5, 1, 1.5)
        s.run('DELETE FROM t WHERE weight NOT IN (0.1, 0.2)')
        s.gives('SELECT id FROM t ORDER BY id', 1, 2)


main(reproduce)
