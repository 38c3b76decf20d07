# Open: rank 1.
"""Wrong answer: read_iceberg's as_of drops the offset of a time, so it reads a snapshot that is hours too late or too early.

Promise: docs/iceberg.md: as_of chooses the snapshot of a time. docs/types.md: a TIMESTAMPTZ is an instant, whatever the session's zone.
Shown: a table has one row at some instant, and a second row a moment later. With that instant written as '...+02:00', the query sees both rows. In a session whose
zone is Europe/Berlin, as JDBC sets it, so does a TIMESTAMPTZ constant or parameter, even one that is written in UTC.
Cause (confirmed): sql/.../analyzer/ExternalTableCallBinder.java, textOf, turns the value into text in the session's zone, and
coordinator/.../external/IcebergExternalTable.java, snapshotOf, parses that text as a TIMESTAMP, which ignores an offset.
Fix: parse it as a TIMESTAMPTZ, with UTC only for a text that has no offset.
"""
import datetime
import time

from _files import create_lake
from harness import cluster, expect, expect_equal, main


def reproduce():
    with cluster() as c:
        s = c.session()
        create_lake(s, f'{c.scratch}/lake')
        s.run('CREATE TABLE lake.n.t AS SELECT 1 AS k')
        time.sleep(0.5)
        then = datetime.datetime.now(datetime.timezone.utc)
        time.sleep(0.5)
        s.run('INSERT INTO lake.n.t VALUES (2)')
        query = "SELECT k FROM read_iceberg('lake', 'n.t', as_of => {}) ORDER BY k".format
        expect_equal('control: a time in UTC', s.outcome(query(f"'{then.replace(tzinfo=None)}'")), [(1,)])
        got = s.outcome(query(f"'{then.astimezone(datetime.timezone(datetime.timedelta(hours=2)))}'"))
        expect('the same instant with an offset', got == [(1,)] or str(got).startswith('22'), got)
        s.run("SET TIME ZONE 'Europe/Berlin'")
        got = s.outcome(query(f"TIMESTAMPTZ '{then}'"))
        expect('the same instant as a TIMESTAMPTZ, in another zone', got == [(1,)] or str(got).startswith('22'), got)


main(reproduce)
