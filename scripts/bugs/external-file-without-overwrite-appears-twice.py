"""Wrong answer: with OVERWRITE false, the file of one COPY appears twice if the coordinator dies as it appears and a consumer takes it.

docs/external-files.md: a single file "appears once, even if another system takes it away at once". The consumer gets every row twice.
FileSystemObjectStore.publishIfAbsent links the pending file to its name, and only then deletes it and marks the witness. After a death
in between, FilePublication.settle finds the file still pending and the name free, and links it again. Needs strace, to hold that call.
"""
import os
import signal
import subprocess

from _files import Background, wait_until
from harness import cluster, expect, main


def appears_again(c, lake, name, options, call):
    path, pid = f'{lake}/{name}.csv', c.nodes('coordinator')[0]['pid']
    tracer = subprocess.Popen(['strace', '-f', '-o', '/dev/null', '-e', 'signal=none', '-e', f'trace=/^{call}',
                               '-e', f'inject=/^{call}:delay_exit=4000000', '-p', str(pid)], stderr=subprocess.PIPE, text=True)
    try:
        assert 'attached' in tracer.stderr.readline()
        s = c.session()
        s.run(f"SET job_key = '{name}'")
        sql = f"COPY (SELECT 1 AS k) TO '{path}' {options}"
        Background(s, sql)
        assert wait_until(lambda: os.path.exists(path))
        os.kill(pid, signal.SIGKILL)
    finally:
        tracer.kill()
        tracer.communicate()
    os.rename(path, f'{c.scratch}/{name}.taken')
    assert wait_until(lambda: not c.nodes('coordinator')[0]['pid'])
    c.stowage('up')
    s = c.session()
    assert wait_until(lambda: s.rows(f"SELECT 1 FROM system.jobs WHERE job_key = '{name}' AND state IN ('done', 'failed')"))
    return os.path.exists(path)


def reproduce():
    with cluster() as c:
        lake = os.path.realpath(f'{c.scratch}/lake')
        c.session().run(f"CREATE LOCATION lake '{lake}'")
        expect('without the option, the file appears once', not appears_again(c, lake, 'plain', '', 'rename'))
        expect('with OVERWRITE false, the file appears once', not appears_again(c, lake, 'careful', '(OVERWRITE false)', '(link|rename)'), 'it is there again')


main(reproduce)
