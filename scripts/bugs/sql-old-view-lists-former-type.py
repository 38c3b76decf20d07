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


def crc32c(data):
    crc = 0xffffffff
    for byte in data:
        crc ^= byte
        for _ in range(8):
            crc = crc >> 1 ^ (0x82f63b78 if crc & 1 else 0)
    return crc ^ 0xffffffff


def blank_casts(segment):
    """After a header of 8 bytes, each entry is a varint, so many bytes, and a checksum of both."""
    with open(segment, 'r+b') as file:
        log, start = file.read(), 8
        while start < len(log) and log[start]:
            last = next(at for at in range(start, len(log)) if log[at] < 128)
            end = last + 1 + sum((byte & 127) << 7 * i for i, byte in enumerate(log[start:last + 1]))
            entry = log[start:end]
            if CASTS[0] in entry:
                for cast in CASTS:
                    entry = entry.replace(cast, b' ' * len(cast))
                file.seek(start)
                file.write(entry + crc32c(entry).to_bytes(4, 'big'))
            start = end + 4


def reproduce():
    os.environ['STOWAGE_JAVA_OPTIONS'] = os.environ.get('STOWAGE_JAVA_OPTIONS', '') + ' -Dstowage.version.newest=4'
    with cluster(workers=2) as c:
        c.session().run('CREATE TABLE t (day date, price decimal(10,2))', VIEW)
        _raft.kill(c, *_raft.members(c))
        c.stowage('down')
        for member in _raft.members(c):
            for segment in _raft.segments(c, member):
                blank_casts(segment)
        c.stowage('up')
        s = c.session()
        assert '::' not in s.rows("SELECT pg_get_viewdef('v'::regclass)")[0][0]
        with s.connection.cursor() as cursor:
            cursor.execute('TABLE v')
            read = [(column.type_code,) for column in cursor.description]
        listed = s.rows("SELECT atttypid FROM pg_attribute WHERE attrelid = 'v'::regclass AND attnum > 0 ORDER BY attnum")
        expect_equal('the view is listed with the types of its rows', listed, read)


main(reproduce)
