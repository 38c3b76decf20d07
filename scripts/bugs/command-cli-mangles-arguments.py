# Open: rank 1.
"""Wrong answer: without a UTF-8 locale, as under cron or systemd, `stowage sql -c` and `stowage run --param` silently corrupt text.

Promise: docs/sql.md, TEXT is UTF-8. docs/commands.md, `--param NAME=VALUE` fills each ${NAME}; its help adds "with the value, as it is".
Shown: with LANG and LC_ALL unset, every byte of an argument beyond ASCII becomes U+FFFD. An INSERT of 'Zürich' stores other text, and
`DELETE FROM depots WHERE name <> '${KEEP}'` with KEEP=Zürich deletes the row that it should keep. The exit code is 0. psql passes the
bytes through under the same locale, and the same text in a file is read correctly.
Cause (confirmed): the JVM decodes its arguments by the locale, which is then ASCII. The launcher `stowage` sets none, and
cli/.../StowageMain.java accepts the replacement characters.
Fix: start the JVM with a UTF-8 locale if the environment has none, and refuse an argument that could not be decoded.
"""
import os
import subprocess

from _session import column, said, script
from harness import cluster, expect, main


def reproduce():
    with cluster() as c:
        s = c.session()
        bare = {name: value for name, value in os.environ.items() if name != 'LANG' and not name.startswith('LC_')}

        def check(what, environment, arguments, wanted):
            s.run("CREATE OR REPLACE TABLE depots AS SELECT * FROM (VALUES ('Zürich'), ('Bern')) v (name)")
            result = subprocess.run(['./stowage', arguments[0], '--dir', c.dir, *[argument.encode() for argument in arguments[1:]]],
                                    env=environment, capture_output=True, encoding='utf-8', timeout=120)
            rows = column(s, 'SELECT name FROM depots')
            refused = result.returncode != 0 and rows == ['Bern', 'Zürich'] and 'control' not in what
            expect(what, rows == wanted or refused, f'the table has {ascii(rows)} after {said(result)}')

        night = ['run', '--param', 'KEEP=Zürich', script(c, 'night.sql', "DELETE FROM depots WHERE name <> '${KEEP}';")]
        check('control: with a UTF-8 locale', bare | {'LC_ALL': 'C.UTF-8'}, night, ['Zürich'])
        check('run --param without a locale', bare, night, ['Zürich'])
        check('sql -c without a locale', bare, ['sql', '-c', "INSERT INTO depots VALUES ('Malmö')"], ['Bern', 'Malmö', 'Zürich'])


main(reproduce)
