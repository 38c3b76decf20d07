# Open: rank 2.
"""Wrong answer: the column that an outer join's USING merges keeps one side's type, so a division of it truncates.

Promise: docs/sql.md: "a query means what it means in PostgreSQL with the C collation". The page lists this among its differences. The SQL standard
also makes the column a COALESCE of both sides.
Shown: with an INTEGER on the left and a DECIMAL on the right, `SELECT k / 2 FROM l LEFT JOIN r USING (k)` gives 0 for k = 1, while the inner join gives 0.5.
Cause: sql/.../analyzer/FromClauseBinder.java, merged: it copies the preserved side without a cast. The effect is confirmed, and the cause is read from the code.
Fix: cast the copy to the common type whenever that is of another family.
"""
from _sql import session
from harness import main


def reproduce():
    with session() as s:
        s.run('CREATE TABLE l (k int)', 'CREATE TABLE r (k numeric(5,1))', 'INSERT INTO l VALUES (1), (3)', 'INSERT INTO r VALUES (1)')
        s.control('SELECT k / 2 FROM l JOIN r USING (k)', 0.5)
        s.gives_or_refuses('SELECT k / 2 FROM l LEFT JOIN r USING (k) ORDER BY 1', 0.5, 1.5)
        s.gives_or_refuses('SELECT k / 2 FROM r NATURAL RIGHT JOIN l ORDER BY 1', 0.5, 1.5)


main(reproduce)
