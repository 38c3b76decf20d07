# Open: rank 3.
"""Crash: an aggregate of an outer query inside another aggregate's FILTER ends with an internal error.

Promise: docs/sql.md: "Errors carry PostgreSQL's SQLSTATE", and an internal error "is a bug".
Shown: `SELECT (SELECT max(t.a) FILTER (WHERE sum(t.b) > 0) FROM u) FROM t` gives XX000, "the plan checker rejected the plan", instead of 42803.
Without the FILTER, `(SELECT max(min(t.a)) FROM u)` is answered, although PostgreSQL refuses it too.
Cause: sql/.../analyzer/FunctionCallBinder.java, aggregation: both aggregates belong to the outer query, and nothing checks that one reads the other's result.
The effect is confirmed, and the cause is read from the code.
Fix: refuse an aggregate whose arguments or FILTER read an aggregate of the same query.
"""
from _sql import session
from harness import main


def reproduce():
    with session() as s:
        s.run('CREATE TABLE t (a int, b int)', 'CREATE TABLE u (k int)', 'INSERT INTO t VALUES (1, 2), (3, 4)', 'INSERT INTO u VALUES (1)')
        s.control('SELECT (SELECT max(t.a) FILTER (WHERE t.b > 0) FROM u) FROM t', 3)
        s.refuses('SELECT (SELECT max(t.a) FILTER (WHERE sum(t.b) > 0) FROM u) FROM t')


main(reproduce)
