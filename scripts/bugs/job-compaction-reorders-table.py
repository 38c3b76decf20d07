# Open: rank 1.
"""Wrong answer: the system's own compaction changes the order of a table that was made with ORDER BY, if one worker lacks one of its files.

Promise: docs/sql.md: "A table made from a query with a top-level ORDER BY keeps that order", and "Compaction keeps the table's rows,
layout and order".
Shown: the table is ordered by a value that it does not store, and its first partition is written as two files. One of three workers cannot write for a
few seconds, as with a full disk. A DELETE takes a quarter of the first file's rows, so that worker does not get the deletion vector. The system
purges the first file alone, and from then on the table begins with row 196,609, and has row 1 after row 300,256. With all workers healthy the order stays.
Cause (confirmed): catalog/.../table/CompactionFileSelector.java, runsByHolder, makes a Run of the files that have the same attempt and the same
live readers, although a run must be "merged all together or not at all". The replacement of the first file goes to the end of the manifest.
By the code, any other difference between the holders of two files does the same. A restart, a drain and a rebalancing were tried, and did not show it.
Fix: make runs by attempt alone, and leave a run alone while no worker can read all of it. Or put a replacement where its files were.
"""
import io
import resource

from _links import wait_for_three_copies
from _store import wait_for
from harness import cluster, expect, main

ROWS = 900_000
# The writer begins a second file when the timestamps stop being whole milliseconds.
SCANS = ("SELECT i AS n, timestamp '2024-01-01' + i * interval '1 second' + CASE WHEN i > 200000 THEN 1 ELSE 0 END * interval '1 microsecond' AS at "
         f'FROM generate_series(1, {ROWS}) g(i) ORDER BY i * 2')


def expect_order(s, what, table, rows):
    text = io.StringIO()
    s.connection.cursor().copy_expert(f'COPY {table} (n) TO STDOUT', text)
    numbers = list(map(int, text.getvalue().split()))
    jumps = [pair for pair in zip(numbers, numbers[1:]) if pair[1] < pair[0]]
    expect(what, len(numbers) == rows and not jumps, f'{len(numbers)} rows, which begin with {numbers[0]} and jump back at {jumps[:4]}')


def reproduce():
    with cluster(layout_budget=0) as c:
        s, worker = c.session(), c.nodes('worker')[2]['pid']
        for table, largest_file in ('healthy', resource.RLIM_INFINITY), ('troubled', 0):
            compactions = f"SELECT state FROM system.jobs WHERE target = '{table}' AND user_name = 'system'"
            s.run(f'CREATE TABLE {table} AS {SCANS}')
            wait_for_three_copies(s, table)
            resource.prlimit(worker, resource.RLIMIT_FSIZE, (largest_file, resource.RLIM_INFINITY))
            s.run(f'DELETE FROM {table} WHERE n <= 100000 AND n % 2 = 0')
            expect_order(s, f'control: {table}, just after the DELETE', table, ROWS - 50000)
            wait_for(lambda: s.rows(compactions), 10)
            resource.prlimit(worker, resource.RLIMIT_FSIZE, (resource.RLIM_INFINITY, resource.RLIM_INFINITY))
            wait_for(lambda: ('done',) in s.rows(compactions), 20)
            expect_order(s, f'{"control: " * (table == "healthy")}{table}, after the system has compacted it', table, ROWS - 50000)


main(reproduce)
