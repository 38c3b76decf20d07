# Open: rank 1.
"""Wrong answer: a keyed COPY FROM that was published is told that it failed when it is sent again, and so is loaded twice.

Promise: P21 and P22 of PROMISES.md. docs/guarantees.md: after a broken connection, "Send it again under the same key, through any
coordinator", and "Any other error: Nothing was published, or ever will be. The key keeps this outcome; use a new one."
Shown: a COPY is published under a key, and is sent again as after a lost reply. The repeat is interrupted while its rows arrive:
by statement_timeout (57014, "the statement was cancelled"), or because the second coordinator's disk is full (58030). The client does what
the guarantees say, and loads the rows under a new key. They are then there twice.
Cause (confirmed): coordinator/.../lifecycle/JobService.java, receive, records such a failure as `request.withoutKey()`, and
CopyInReceiver.collect throws it to the client. The key is looked up only once all the rows have arrived. For the same reason a first
sending that is cancelled at that stage leaves its key free, so the key gives 57014 and later success.
Fix: when a keyed COPY fails before it is submitted, settle its key in the catalog, as failBeforeInput does. If a job has the key
already, answer with that job's outcome, or with 40003 since the rows could not be compared.
"""
import io
import re
import subprocess
import time

import psycopg2

from harness import cluster, expect, expect_equal, main

COUNT = 200_000
ROWS = ''.join(f'{i},{"x" * 40}\n' for i in range(COUNT))


class SlowFile(io.StringIO):
    """A file whose second half arrives late."""
    waited = False

    def read(self, size=-1):
        if self.tell() > len(ROWS) // 2 and not self.waited:
            self.waited = True
            time.sleep(3)
        return super().read(size)


def copy(session, table, key, file=io.StringIO, setting=None):
    """Returns the SQLSTATE and message of the error, or None."""
    try:
        session.run(*filter(None, [setting, f"SET job_key = '{key}'"]))
        session.connection.cursor().copy_expert(f'COPY {table} FROM STDIN (FORMAT csv)', file(ROWS))
    except psycopg2.Error as error:
        return f'{error.pgcode or "08006"}: {str(error).strip()[:200]}'


def judge(c, what, table, error):
    is_definite = error is not None and not re.match('08|57P0|40003', error)
    expect(f'{what}: the repeat is not told that nothing was published', not is_definite, error)
    if error:
        copy(c.session(), table, f'{table} again' if is_definite else table)
    expect_equal(f'{what}: a client that follows the guarantees has each row once', c.session().rows(f'SELECT count(*) FROM {table}'), [(COUNT,)])


def reproduce():
    with cluster(coordinators=2) as c:
        for table in 'plain', 'slow', 'full':
            c.session().run(f'CREATE TABLE t_{table} (i int, note text)')
            expect_equal('control: the first sending succeeds', copy(c.session(), f't_{table}', f't_{table}'), None)
        judge(c, 'control, with no interruption', 't_plain', copy(c.session(1), 't_plain', 't_plain'))
        judge(c, 'a timeout', 't_slow', copy(c.session(1), 't_slow', 't_slow', SlowFile, "SET statement_timeout = '1s'"))

        second = c.session(1)
        limit = ['prlimit', f'--pid={c.nodes("coordinator")[1]["pid"]}']
        subprocess.run(limit + ['--fsize=0:'], check=True)
        error = copy(second, 't_full', 't_full')
        subprocess.run(limit + ['--fsize=unlimited:'], check=True)
        judge(c, 'a full disk', 't_full', error)


main(reproduce)
