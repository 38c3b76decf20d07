# Open: rank 1.
"""Wrong answer: a table that was made with ORDER BY is read out of order if a large partition was written as two files.

Promise: docs/sql.md: "A table made from a query with a top-level ORDER BY keeps that order." The brief: every job's output is right
"in order, where the job asks for order".
Shown: 1.2 million scans are written with ORDER BY at. The older timestamps are whole milliseconds and the newer ones are not, so the writer ends
its file and starts a second one. COPY TO then returns the first part of both files, and after that the second part of both. If all timestamps
are whole milliseconds, the order is right. It takes a worker of two cores or more, and a partition of at least 524,288 rows and twice an average slice.
Cause (read from the code, and it fits where the order breaks): coordinator/taskplanning/LargeScanSplitter.java, split, gives each task the same
portion of every file, so the tasks' outputs are not consecutive stretches of the partition. storage/write/TableWriter.java starts further files
in widenColumnsFor, for timestamps and large DECIMALs, and when a footer grows too large.
Fix: divide the sequence of all row groups of a task's files, rather than each file by itself.
"""
import io

from harness import cluster, expect, main

ROWS = 1_200_000
SCANS = ("SELECT i AS n, timestamp '2024-01-01' + i * interval '1 second' + CASE WHEN i > {} THEN 1 ELSE 0 END * interval '1 microsecond' AS at "
         f'FROM generate_series(1, {ROWS}) g(i) ORDER BY at')


def reproduce():
    with cluster(worker_cores=2, worker_memory='800m') as c:
        s = c.session()
        for what, last_whole, layout in [('control: whole milliseconds', ROWS, "PARTITIONED BY RANGE (at) BOUNDS ('2024-02-01')"),
                                         ('a month of a range table', 400_000, "PARTITIONED BY RANGE (at) BOUNDS ('2024-02-01')"),
                                         ('one partition', 400_000, 'UNPARTITIONED PARTITIONS 1')]:
            s.run(f'CREATE OR REPLACE TABLE scans {layout} AS {SCANS.format(last_whole)}')
            text = io.StringIO()
            s.connection.cursor().copy_expert('COPY scans (n) TO STDOUT', text)
            numbers = list(map(int, text.getvalue().split()))
            jumps = [pair for pair in zip(numbers, numbers[1:]) if pair[1] != pair[0] + 1]
            expect(f'{what}: the rows are in order', len(numbers) == ROWS and not jumps, f'{len(numbers)} rows, with the jumps {jumps[:4]}')


main(reproduce)
