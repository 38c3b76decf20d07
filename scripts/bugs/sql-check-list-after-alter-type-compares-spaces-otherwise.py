# Open: rank 3.
"""Wrong answer: after ALTER TYPE between CHAR and VARCHAR or TEXT, a CHECK with an IN list lets in and refuses other trailing spaces than PostgreSQL's.

P7. RetypedConditions casts the list's strings, but IN then finds a common type with the column anew. PostgreSQL has stored = ANY of an array of the old type.
"""
from harness import Session, cluster, expect_equal, main, postgres

CASES = [('control: one comparison', 'char(3)', "c <> 'b'", 'varchar(5)', 'b '),
         ('NOT IN', 'char(3)', "c NOT IN ('a', 'b')", 'varchar(5)', 'b '),
         ('IN', 'char(3)', "c IN ('a', 'b ')", 'varchar(5)', 'b '),
         ('IN, to CHAR', 'text', "c IN ('a', 'b ')", 'char(4)', 'b')]


def outcome(session, old, condition, new, value):
    session.run('DROP TABLE IF EXISTS t', f'CREATE TABLE t (c {old} CHECK ({condition}))', f'ALTER TABLE t ALTER c TYPE {new}')
    return (session.outcome(f"INSERT INTO t VALUES ('{value}')") or 'taken')[:5]


def reproduce():
    with cluster() as started, postgres() as reference:
        ours, theirs = started.session(), Session(reference)
        for what, *case in CASES:
            expect_equal(what, outcome(ours, *case), outcome(theirs, *case))


main(reproduce)
