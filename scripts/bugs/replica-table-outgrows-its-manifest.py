# Open: rank 1.
"""Lost data: a confirmed INSERT can make a whole table unreadable for good, once the list of its files is more than one message.

Promise: docs/guarantees.md, "never a right answer or a confirmed write". docs/changing-tables.md limits only one job's files, and says "Load a
long history in several statements."
Shown: a subpartitioned table is loaded in several INSERTs, all confirmed. From one of them on, every statement that needs the table fails with
"54000: a message of ... bytes is too large to send between nodes": a query for a single day, DELETE, DROP SUBPARTITION, COMPACT and SET. The
rows can never be got out again, and all that is left is TRUNCATE or DROP. Long range bounds make this take 1,700 files here. With short keys a
file takes about 120 bytes, so by arithmetic it takes about 550,000: two months of daily subpartitions on 600 workers of 16 cores, or three years with 600
partitions. Not checked here: the tables of one query share the limit, and the scrubber stops at such a table for ever ("the scrub is held up").
Cause (confirmed): catalog/.../state/JobCommandProcessor.java, begun puts the whole manifest of every input into the one reply to Begin, and
protocol/.../rpc/RpcMessageCodec.java refuses more than 64 MB. commit limits one command, and never the table. CatalogState.manifests has the
same fault, and ChecksumScrubber.startNextTables asks for the same page again and again.
Fix: fetch a pinned manifest in pages, and name each file's interval and holders by number. At the least, refuse the write that would pass the limit.
"""
from harness import cluster, expect, expect_equal, main

DAYS_AT_ONCE = 250


def reproduce():
    with cluster(layout_budget=0) as c:
        s = c.session()
        s.run(f"CREATE TABLE t (k text, day int) PARTITIONED BY RANGE (k) BOUNDS ('{'b' * 20000}', '{'y' * 20000}') SUBPARTITIONED BY (day)")
        days = 0
        for _ in range(8):
            refusal = s.outcome(f"INSERT INTO t SELECT 'm', d FROM generate_series({days + 1}, {days + DAYS_AT_ONCE}) AS g (d)")
            if refusal is not None:
                expect('a write that does not fit is refused as beyond a limit', refusal.startswith('54000'), refusal)
                break
            days += DAYS_AT_ONCE
            if days == DAYS_AT_ONCE:
                expect_equal('the table is readable at first', s.outcome('SELECT k FROM t WHERE day = 1'), [('m',)])
        expect_equal('one day can be read', s.outcome('SELECT k FROM t WHERE day = 1'), [('m',)])
        expect_equal('all confirmed rows can be read', s.outcome('SELECT count(*), sum(day) FROM t'), [(days, days * (days + 1) // 2)])
        expect_equal('old days can be deleted', s.outcome('DELETE FROM t WHERE day <= 200'), None)


main(reproduce)
