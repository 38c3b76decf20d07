# Open: rank 1.
"""Wrong answer: the type or cast of a DEFAULT is parsed and then ignored, so another value is stored.

Promise: docs/sql.md: "a query means what it means in PostgreSQL"; ColumnDefinitionParser: "A constraint is either enforced or refused, never ignored".
Shown: `timestamp DEFAULT TIMESTAMPTZ '2024-01-01 00:00+05'` stores midnight rather than 19:00 of the day before, `numeric DEFAULT 1.5::int` stores 1.5,
and `text DEFAULT 007` stores '007'.
Cause: sql/.../statement/UntypedConstant.java, parse throws the type away, and reads the constant's spelling as the column's type. The effect is confirmed,
and the cause is read from the code.
Fix: bind the DEFAULT as a constant expression and assign it to the column, or refuse a type that is not the column's.
"""
from _sql import session
from harness import main


def reproduce():
    with session() as s:
        cases = [("timestamp DEFAULT TIMESTAMP '2024-01-01 10:00'", '2024-01-01 10:00:00'),  # This one is the control.
                 ("timestamp DEFAULT TIMESTAMPTZ '2024-01-01 00:00+05'", '2023-12-31 19:00:00'),
                 ("timestamp DEFAULT '2024-01-01 10:00'::date", '2024-01-01 00:00:00'),
                 ('numeric(5,2) DEFAULT 1.5::int', 2), ('text DEFAULT 007', '7')]
        for i, (definition, wanted) in enumerate(cases):
            if s.accepts(f'CREATE TABLE t{i} (k int, v {definition})', f'INSERT INTO t{i} (k) VALUES (1)'):
                (s.gives if i else s.control)(f'SELECT v FROM t{i} /* {definition} */', wanted)


main(reproduce)
