# Open: rank 3.
"""Broken promise: a view of the release before version 5 with `date_trunc` of a DATE, or with a root, power or logarithm of a DECIMAL, is listed in the catalogs with its former type, while its rows come in the present one.

Promise: P60, a release reads what the release before it wrote.
Cause: the listings show the types that the catalog recorded, but readers bind the view's text anew.
Until it is fixed: drop the view and create it again. See journal/bugs/sql-old-view-lists-former-type.md.
The older release is not at hand, so the script writes the former types as casts, and then blanks those in the catalog's log.
"""
import os

import _raft
from harness import cluster, expect_equal, main

CASTS = [b'::timestamp', b'::float8']
VIEW = "CREATE VIEW v AS SELECT date_trunc('month', day::timestamp) AS month, sqrt(price::float8) AS root FROM t"


def reproduce():
    os.environ['STOWAGE_JAVA_OPTIONS'] = os.environ.get('STOWAGE_JAVA_OPTIONS', '') + ' -Dstowage.version.newest=4'
    with cluster(workers=2) as c:
        c.session().run('CREATE TABLE t (day date, price decimal(10,2))', VIEW)
        _raft.kill(c, *_raft.members(c))
        c.stowage('down')
        for member in _raft.members(c):
            for segment in _raft.segments(c, member):
                for cast in CASTS:
                    _raft.replace_in_segment(segment, cast, b' ' * len(cast))
        c.stowage('up')
        s = c.session()
        assert '::' not in s.rows("SELECT pg_get_viewdef('v'::regclass)")[0][0]
        with s.connection.cursor() as cursor:
            cursor.execute('TABLE v')
            read = [(column.type_code,) for column in cursor.description]
        listed = s.rows("SELECT atttypid FROM pg_attribute WHERE attrelid = 'v'::regclass AND attnum > 0 ORDER BY attnum")
        expect_equal('the view is listed with the types of its rows', listed, read)


main(reproduce)
