# Open: rank 2.
"""Wrong answer: a product or quotient is rounded after 10 to 24 places, and variances that are not directly rounded or cast, most powers and the logarithms of numbers with over 20 places have a DOUBLE's 15 to 17 digits.

Promise: docs/sql.md: a query means what it means in PostgreSQL.
Cause: a DECIMAL has 38 digits and one scale for a whole column, where PostgreSQL chooses one for each value.
Until it is fixed: round such a result to the places that you need. See journal/bugs/sql-last-digits-differ.md.
"""
from _sql import Number, session
from harness import main


def reproduce():
    with session() as s:
        s.run('CREATE TABLE t (k bigint, n numeric)', 'INSERT INTO t VALUES (9007199254740993, 0.123456789012), (0, 0), (1, 0)')
        s.gives_or_refuses('SELECT max(n * n) FROM t', Number('0.015241578753153483936144'))
        s.gives_or_refuses('SELECT max(k + ln(1.000000000000000000000)) FROM t', 9007199254740993)
        s.gives_or_refuses('SELECT max(n + 1) ^ 30.5 FROM t', Number('34.831275383095109'))
        s.run('CREATE TABLE wide (x numeric(30,0), y numeric(30,0))', 'INSERT INTO wide VALUES (99999999999999, 10000000000000000)')
        s.gives_or_refuses('SELECT x / y = 0.01 FROM wide', 'f')
        s.gives_or_refuses('SELECT variance(k) FROM t WHERE k > 0', Number('40564819207303340847894502572032'))


main(reproduce)
