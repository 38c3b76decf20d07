# Open: rank 3.
"""Wrong answer: a VOLATILE function that reads its INSERT's table, as `next_id()` does in place of a sequence, gives all rows one value, so ids repeat or rows are dropped.

In PostgreSQL each call of a VOLATILE function, which is the default, sees the rows that its statement has written so far. Stowage
neither does that nor refuses it, and docs/sql-functions.md does not list the difference.

Promise: P7, a query means what it means in PostgreSQL, or is refused with a clear error; P252, a SQL function means what its body means.
Cause: every call is replaced by the function's body, which reads the statement's snapshot, whatever volatility was declared. A fix: refuse
(0A000) a write of several rows that calls a VOLATILE function which reads the write's target.
"""
import harness
from harness import Session, expect, expect_equal


def ids_stored(session: Session, table: str, volatility: str, key: str, clause: str) -> object:
    session.run(f'CREATE TABLE {table} (id int {key}, name text)', f"INSERT INTO {table} VALUES (1, 'a')",
                f"CREATE FUNCTION next_{table}() RETURNS int LANGUAGE sql {volatility} AS 'SELECT max(id) + 1 FROM {table}'")
    error = session.outcome(f"INSERT INTO {table} VALUES (next_{table}(), 'b'), (next_{table}(), 'c') {clause}")
    return error[:5] if error else session.rows(f'SELECT id, name FROM {table} ORDER BY name')


def reproduce() -> None:
    with harness.cluster() as c, harness.postgres() as reference:
        both = c.session(), Session(reference + " options='-c statement_timeout=20s'")
        expect_equal('control: a STABLE function gives what it gives in PostgreSQL', *(ids_stored(s, 'fixed', 'STABLE', '', '') for s in both))
        for what, case in (('without a key', ('plain', '', '', '')), ('with DO NOTHING', ('keyed', 'VOLATILE', 'PRIMARY KEY', 'ON CONFLICT DO NOTHING'))):
            got, wanted = (ids_stored(s, *case) for s in both)
            expect(f"{what}, a VOLATILE function gives PostgreSQL's rows, or is refused", got in (wanted, '0A000'), f'got {got}, wanted {wanted}')


harness.main(reproduce)
