"""Sends a keyed batch through a real driver, in a process of its own that can be killed half way.

The process prints "connected", and then "done ROWS" or an error after its SQLSTATE. As a program, this file is the one for psqlODBC.
"""
import functools
import glob
import os
import re
import subprocess
import sys
import tempfile
import time

from wire import BROKEN

HERE = os.path.dirname(os.path.abspath(__file__))


@functools.cache
def java_command():
    def output_of(*words):
        return subprocess.run(words, check=True, stdout=subprocess.PIPE, text=True).stdout.strip()
    jdk, classes = output_of('scripts/find-jdk'), tempfile.mkdtemp(prefix='promise-check-jdbc-')
    driver, = glob.glob(output_of('./stowage', '--print-build') + '/postgresql-*.jar')
    output_of(f'{jdk}/bin/javac', '-d', classes, f'{HERE}/JdbcBatch.java')
    return [f'{jdk}/bin/java', '-Xmx64m', '-XX:TieredStopAtLevel=1', '-XX:+UseSerialGC', '-cp', f'{classes}:{driver}', 'JdbcBatch']


def send_batch(port, user, password, planned, leaves_after):
    """Returns the fields of a step that tell its outcome. The process is killed after so many seconds, unless that is None."""
    program = java_command() if planned['driver'].startswith('jdbc') else [sys.executable, '-B', __file__]
    words = [port, user, password, planned['driver'], planned['batch_number'], planned['total']]
    with subprocess.Popen(program + [str(word) for word in words], stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, text=True) as process:
        first = process.stdout.readline().strip()
        if first == 'connected' and leaves_after is not None:
            time.sleep(leaves_after)
            process.kill()
            return {'code': 'gone', 'message': ''}
        code, _, message = (process.stdout.readline().strip() if first == 'connected' else first).partition(' ')
    if code == 'done':
        return {'tags': [f'INSERT 0 {message}']}
    if not re.fullmatch(r'\w{5}', code):
        raise RuntimeError(f"{planned['driver']} ended without an outcome: {code} {message}")
    return {'code': BROKEN if code.startswith('08') else code, 'message': message[:400]} | ({} if first == 'connected' else {'sql': 'login'})


def send_through_odbc(port, user, password, driver, batch, total):
    import pyodbc
    try:
        connection = pyodbc.connect(driver='PostgreSQL Unicode', server='127.0.0.1', port=port, database='stowage', uid=user, pwd=password,
                                    autocommit=True, timeout=5, KeepaliveTime=10, KeepaliveInterval=5)
        print('connected', flush=True)
        cursor = connection.cursor()
        cursor.fast_executemany = driver == 'odbc fast'
        cursor.execute('SET job_key_scope = batch')
        cursor.execute(f"SET job_key = 'k{batch}'")
        cursor.executemany(f'INSERT INTO resent VALUES ({batch}, ?)', [(i,) for i in range(1, int(total) + 1)])
        # pyodbc tells no row count of a batch.
        print('done', total, flush=True)
    except pyodbc.Error as error:
        # The driver has states of its own, such as HY000, for a connection that it has lost.
        print('08006' if error.args[0].startswith('HY') and 'ERROR:' not in error.args[1] else error.args[0], error.args[1].replace('\n', ' '), flush=True)


if __name__ == '__main__':
    send_through_odbc(*sys.argv[1:])
