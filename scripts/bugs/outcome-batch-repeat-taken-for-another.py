# Open: rank 3.
"""Broken promise: if the first statement of a keyed batch fails while it is prepared, a true repeat of the batch can get 22023 and not that first error. Nothing is published.

Promise: P24, a key that is sent again with the same text and parameters is never 22023. The promise check found it in seed 411, after a cancel.
Cause: when Parse or Describe fails, nobody knows yet that more statements come before the Sync. KeyOutcomes.settle records the error under
the text of that one statement, and the repeat's COMMIT is compared with it as a transaction.
"""
import psycopg

from harness import cluster, expect_equal, main


def send_batch(url):
    """The SQLSTATE of two INSERTs before one Sync, or None."""
    with psycopg.connect(url, autocommit=True) as connection:
        connection.execute("SET job_key = 'k'")
        server = connection.pgconn
        server.enter_pipeline_mode()
        for table in (b'a', b'b'):
            server.send_prepare(b'', b'INSERT INTO %s VALUES ($1)' % table)
            server.send_describe_prepared(b'')
            server.send_query_prepared(b'', [b'1'])
        server.pipeline_sync()
        code = None
        while (result := server.get_result()) is None or result.status != psycopg.pq.ExecStatus.PIPELINE_SYNC:
            code = code or (result and result.error_field(psycopg.pq.DiagnosticField.SQLSTATE))
        return code and code.decode()


def reproduce():
    with cluster() as c:
        url, session = c.url(), c.session()
        session.run('CREATE TABLE b (i bigint)')
        assert send_batch(url) == '42P01'
        session.run('CREATE TABLE a (i bigint)')
        expect_equal('the repeat gets the first outcome', send_batch(url), '42P01')
        expect_equal('nothing is published', session.rows('TABLE a UNION ALL TABLE b'), [])


main(reproduce)
