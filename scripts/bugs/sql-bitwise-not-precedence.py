# Open: rank 1.
"""Wrong answer: `~a & b` is computed as `~(a & b)`.

Promise: docs/sql.md: "a query means what it means in PostgreSQL with the C collation". There the prefix ~ has the same precedence
as & | # << >>, and they associate to the left.
Shown: `WHERE ~flags & 1 = 1` finds no row, `flags & ~1 | 8` never sets the bit 8, and `UPDATE ... SET flags = flags & ~1 & ~2` stores a wrong value.
Cause: sql/src/main/antlr4/.../QueryGrammar.g4, the rule operand: the alternative `'~' operand` comes after the infix operators, so
it binds less tightly and takes all that follows it. The effect is confirmed, and the cause is read from the code.
Fix: move that alternative between `+ -` and the other infix operators.
"""
from _sql import session
from harness import main


def reproduce():
    with session() as s:
        s.run('CREATE TABLE t (id int, flags int)', 'INSERT INTO t VALUES (1, 7), (2, 2)')
        s.control('SELECT (~flags) & 3, ~flags + 1 FROM t ORDER BY id', (0, -9), (1, -4))
        s.gives('SELECT ~flags & 3 FROM t ORDER BY id', 0, 1)
        s.gives('SELECT id FROM t WHERE ~flags & 1 = 1', 2)
        s.gives('SELECT flags & ~1 | 8, ~flags << 1 FROM t ORDER BY id', (14, -16), (10, -6))
        s.run('UPDATE t SET flags = flags & ~1 & ~2')
        s.gives('SELECT flags FROM t ORDER BY id', 4, 0)


main(reproduce)
