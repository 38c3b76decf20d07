# Open: rank 2.
"""Crash: CREATE INDEX ends with an internal error in any session that has a search path or a temporary table.

Promise: docs/clients.md, "Accepted and ignored": for the CREATE INDEX of pandas' to_sql "the table and columns are checked, and a notice says
that no index was made".
Shown: after `SET search_path = staging`, CREATE INDEX gives XX000 and an ArrayIndexOutOfBoundsException. That aborts a transaction around it, as to_sql's.
Cause: sql/.../statement/ConnectionCommandParser.java, createIndex builds a SqlStatement.Select whose text is empty, and StatementParser.resolve
parses that text again whenever names do not resolve to public alone. This is confirmed by the coordinator's log.
Fix: resolve the tokens that the statement has, or give it a real text.
"""
from _sql import session
from harness import expect, main


def reproduce():
    with session() as s:
        def create_index(what, table):
            got = s.outcome(f'CREATE INDEX ON {table} (id)')
            expect(what, got is None, got)

        s.run('CREATE TABLE plain (id int)')
        create_index('control: CREATE INDEX in public', 'plain')
        s.run('CREATE SCHEMA staging', 'SET search_path = staging', 'CREATE TABLE loaded (id int)')
        create_index('CREATE INDEX under a search path', 'loaded')
        s.run('RESET search_path', 'CREATE TEMP TABLE scratch (id int)')
        create_index('CREATE INDEX on a temporary table', 'scratch')


main(reproduce)
