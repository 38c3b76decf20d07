"""Security: once `admin_password` is changed to one with a character such as %, # or a space, `up`, `status` and `sql` of a local cluster end with a Java stack trace
that prints the password, or with a URL that does not work.

Promise: P88, passwords appear in no error; docs/security.md tells the operator to change `admin_password` after a theft, and names no rule for it.
Cause: LocalClusterFolder.urls puts the password into a URL without escaping it. The argument `control` uses letters and digits.
"""
import re
import sys

from harness import cluster, expect, main

PASSWORD = 'Tall0wmere100x' if 'control' in sys.argv else 'Tall0wmere#100%x'


def reproduce():
    with cluster(workers=2) as c:
        c.stowage('down')
        with open(f'{c.dir}/secrets', 'r+') as file:
            text = re.sub('admin_password=.*', f'admin_password={PASSWORD}', file.read())
            file.seek(0)
            file.truncate()
            file.write(text)
        for command in [['up'], ['status'], ['sql', '-c', 'SELECT 1']]:
            told = c.stowage(*command, check=False)
            expect(f'{command[0]} succeeds', told.returncode == 0, told.stderr[:100].replace(PASSWORD, '...'))
            expect(f'{command[0]} prints the password in no error', PASSWORD not in told.stderr)


main(reproduce)
