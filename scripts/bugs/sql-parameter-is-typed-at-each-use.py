# Open: rank 2, in a form that hardly anybody writes.
"""Wrong answer: a parameter without a declared type that is used both as a TEXT and as a CHAR(n) gets a type at each use, so its trailing spaces count in one place and not in the other.

Promise: docs/sql.md: a query means what it means in PostgreSQL.
Cause: such a parameter is bound as a quoted string is, while in PostgreSQL its first use decides for all.
Until it is fixed: declare the parameter's type, or cast it. See journal/bugs/sql-parameter-is-typed-at-each-use.md.
"""
from _sql import session
from harness import main


def reproduce():
    with session() as s:
        s.run('CREATE TABLE t (note text, code char(4))', "INSERT INTO t VALUES ('ab', 'ab')",
              'PREPARE declared(text) AS SELECT count(*) FROM t WHERE note = $1 OR code = $1',
              'PREPARE inferred AS SELECT count(*) FROM t WHERE note = $1 OR code = $1')
        s.control("EXECUTE declared('ab  ')", 0)
        s.gives("EXECUTE inferred('ab  ')", 0)


main(reproduce)
