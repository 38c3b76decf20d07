# Open: rank 3.
"""Broken promise: in the repeat of a declared batch, a transaction that was rolled back gets the replies of the part after it, so the batch cannot be resumed.

docs/job-keys.md: "the repeat gets the first sending's answers", and a batch that is sent again "stores only what is missing".
KeyedBatch.noteRollback gives the number to the next part, and nothing records that. In the repeat an UPDATE of no rows is told the next part's count,
so its client commits and gets 22023. A query that ends in ROLLBACK, as pools and ORMs send it, gets 40003 "has been committed" while rows are missing.
"""
import psycopg2

import harness


def send(cluster, table, middle, end_if_idle, pages):
    """Returns the row count of the transaction in the middle, or the error that stopped the batch."""
    session = cluster.session()
    try:
        session.run('SET job_key_scope = batch', f"SET job_key = '{table}'", f'INSERT INTO {table} VALUES (1)', 'BEGIN')
        with session.connection.cursor() as cursor:
            cursor.execute(middle.format(table))
            count = cursor.rowcount
        session.run('COMMIT' if count else end_if_idle, *(f'INSERT INTO {table} VALUES ({x})' for x in pages))
    except psycopg2.Error as error:
        return f'{error.pgcode}: {error}'
    return count


def reproduce():
    with harness.cluster() as cluster:
        admin = cluster.session()
        for end in ('COMMIT', 'ROLLBACK'):
            for number, middle in enumerate(['UPDATE {} SET x = 0 WHERE x < 0', 'SELECT x FROM {} WHERE x < 0']):
                table = f'{end.lower()}_{number}'
                admin.run(f'CREATE TABLE {table} (x int)')
                assert send(cluster, table, middle, end, [2]) == 0
                told = send(cluster, table, middle, end, [2, 3])
                harness.expect_equal(f'{"control: " if end == "COMMIT" else ""}the batch is resumed past {middle[:6]} and {end}',
                                     (admin.rows(f'SELECT x FROM {table} ORDER BY x'), told), ([(1,), (2,), (3,)], 0))


harness.main(reproduce)
