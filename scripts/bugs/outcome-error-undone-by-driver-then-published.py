# Open: rank 3.
"""Wrong answer: a keyed transaction that is sent again fails with a definite error and is rolled back, and its first sending is published afterwards.
It takes a client that sends ROLLBACK TO by itself before it reports the error, as psycopg's nested transaction() does.

Promise: P21, any other error means that nothing was published, or ever will be.
Cause: ROLLBACK TO forgets the held error, and the ROLLBACK that follows at once counts as one without an error, so nothing fences the first sending.
"""
import psycopg

from harness import cluster, expect, main


def reproduce():
    with cluster(workers=2) as c:
        for key, is_nested in ('plain', False), ('nested', True):
            first = c.session()
            first.run(f'CREATE TABLE {key} (n int)', f"SET job_key = '{key}'", 'BEGIN', f'INSERT INTO {key} VALUES (1)')
            told = None
            with psycopg.connect(c.url(), autocommit=True) as second:
                second.execute(f"SET job_key = '{key}'")
                try:
                    with second.transaction():
                        second.execute(f'INSERT INTO {key} VALUES (1)')
                        if is_nested:
                            with second.transaction():
                                second.execute('SELECT 1 / 0')
                        else:
                            second.execute('SELECT 1 / 0')
                except psycopg.Error as error:
                    told = error.sqlstate
            first.outcome('COMMIT')
            rows = c.session().rows(f'TABLE {key}')
            expect(f'{key}: nothing is published after a definite error', not rows or told == '40003', f'told {told}, and the table has {rows}')


main(reproduce)
