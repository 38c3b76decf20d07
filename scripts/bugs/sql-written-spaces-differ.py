# Open: rank 3.
"""Broken promise: a written value that is longer than its VARCHAR(n) only by spaces fails with 22001, where PostgreSQL cuts them off.

Promise: P7: a query means what it means in PostgreSQL.
Cause: a VARCHAR(n) is checked where rows are written, and nothing cuts a value before.
Until it is fixed: cast the value to the column's type. See journal/bugs/sql-written-spaces-differ.md.
"""
from _sql import session
from harness import expect_equal, main


def reproduce():
    with session() as s:
        s.run('CREATE TABLE t (v varchar(2))', "INSERT INTO t VALUES ('ab   '::varchar(2))")
        expect_equal('spaces beyond a VARCHAR(2) are cut off', s.outcome("INSERT INTO t VALUES ('ab   ')"), None)


main(reproduce)
