# Open: rank 1.
"""Lost data: a write under a used job key is acknowledged and dropped, although it is not the write that the key was used for.

Promise: docs/guarantees.md, "Success | Published", and "The key stands for the statement's text, the values of its parameters and the
bytes of its COPY FROM; sent with any others, it is the error 22023".
Shown: in each case the second sending succeeds, and its rows are nowhere.
1. A keyed transaction with a COPY of other rows. docs/schemas-and-transactions.md admits that they are not compared.
2. The same text under another search_path, where it names another table. The reply is "INSERT 0 1".
3. The same text under another TimeZone, where its literal is another instant.
4. `stowage run --night N` twice, with another --param in `SET search_path = ${tenant}`. It prints "1 done" and exits with 0.
5. A keyed INSERT into a temporary table, sent again on a new connection after the first was lost. The reply is "INSERT 0 1", the new
   session's table stays empty, and whatever the session builds from it lacks the rows. The journal says "A key never names a private write".
Cause (confirmed): coordinator/.../request/JobSubmissionCodec.java, fingerprint and identityOf, cover neither the resolved names, nor
the time zone, nor the temporary workspace. session/SkippedWrite.java discards a COPY's bytes without a digest, and
TransactionBlock.privateWrites never gets one. cli/.../night/JobGraphRunner.java, keyOf, leaves a job's settings out of its key.
Fix: put all that decides what a statement writes into the fingerprint, so that these get 22023, and the settings into a night's keys.
Refuse or ignore a key on a write to a temporary table.
"""
import io

import psycopg2

from _session import column, failed, remembering_url, said, script
from harness import cluster, expect, main


def copy_in_transaction(c, rows):
    s = c.session()
    try:
        s.run("SET job_key = 'load'", 'BEGIN')
        s.connection.cursor().copy_expert('COPY loaded FROM STDIN', io.StringIO(rows))
        s.run('COMMIT')
    except psycopg2.Error as error:
        return error.pgcode


def keyed(c, key, sql, *before):
    s = c.session()
    s.run(*before, f"SET job_key = '{key}'")
    return s, s.outcome(sql)


def reproduce():
    with cluster() as c:
        remembering_url(c)
        s = c.session()
        s.run('CREATE TABLE loaded (k int)', 'CREATE TABLE times (at timestamptz)', 'CREATE SCHEMA north', 'CREATE SCHEMA south',
              *[f'CREATE TABLE {schema}.{table} (k int)' for schema in ('north', 'south') for table in ('t', 'u')])

        keyed(c, 'text', 'INSERT INTO loaded VALUES (8)')
        expect('control: another text under a used key is refused', failed(keyed(c, 'text', 'INSERT INTO loaded VALUES (9)')[1]))

        assert copy_in_transaction(c, '1\n') is None and copy_in_transaction(c, '1\n') is None
        error, rows = copy_in_transaction(c, '2\n'), column(s, 'SELECT k FROM loaded')
        expect('a transaction that copies other rows is refused or stored', error or 2 in rows, f'it was committed, and the table has {rows}')

        keyed(c, 'path', 'INSERT INTO t VALUES (1)', 'SET search_path = north')
        _, outcome = keyed(c, 'path', 'INSERT INTO t VALUES (1)', 'SET search_path = south')
        expect('a write to another schema is refused or stored', failed(outcome) or column(s, 'SELECT k FROM south.t') == [1],
               'it succeeded, and south.t is empty')

        for zone in ('UTC', 'Asia/Tokyo'):
            _, outcome = keyed(c, 'zone', "INSERT INTO times VALUES ('2027-01-05 12:00')", f"SET TimeZone = '{zone}'")
        expect('a write of another instant is refused or stored', failed(outcome) or len(s.rows('SELECT at FROM times')) == 2,
               'it succeeded, and the table has only the first instant')

        night = script(c, 'night.sql', 'SET search_path = ${tenant};\nINSERT INTO u VALUES (1);\n')
        for tenant in ('north', 'south'):
            result = c.stowage('run', '--night', 'tuesday', '--param', f'tenant={tenant}', night, check=False)
        expect('a night for another schema is refused or stored', result.returncode != 0 or column(s, 'SELECT k FROM south.u') == [1],
               f'south.u is empty after {said(result)}')

        for _ in range(2):
            own, outcome = keyed(c, 'stage', 'INSERT INTO stage VALUES (1)', 'CREATE TEMPORARY TABLE stage (k int)')
        expect('a write to a new temporary table is refused or stored', failed(outcome) or column(own, 'SELECT k FROM stage') == [1],
               'it succeeded, and the table is empty')


main(reproduce)
