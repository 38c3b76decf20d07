# Open: rank 2.
"""Crash: on a worker with an idle core, the output of a join that spills fills the heap, if the rows that match are shorter than the others.

Promise: docs/guarantees.md: "A worker's memory is bounded in bytes, whatever the width of the rows." journal/idle-cores.md: lending a core
"moves no byte, changes no plan".
Shown: two tables of about 650 MB are joined, and 120,000 short rows match. Workers of 250 MB and one core write the result in some seconds. With two cores
and the same memory, the task runs out of heap on each worker in turn, and the job gives no answer.
Cause (read from the code, and the control fits): execution/task/AsyncTaskOutputWriter.java, add, collects batches for the idle core without compacting
them, and counts at most 128 KB for what each keeps alive. A join's batch keeps its whole hash table alive. So the two groups in hand hold the tables
of up to 16 partitions of the GraceHashJoin, after the join has given back their reservations.
Fix: compact a batch that retains much more than it shows before it is put into a group.
"""
from _size import full_heaps
from harness import cluster, expect_equal, main

TABLE = ('CREATE TABLE {} UNPARTITIONED PARTITIONS 1 AS SELECT CASE WHEN i <= 120000 THEN i ELSE {} END AS id, '
         'CASE WHEN i <= 120000 THEN {} ELSE repeat(md5(i::text), 25) END AS note FROM generate_series(1, {}) g(i)')
JOIN = 'CREATE TABLE pairs AS SELECT id, sent.note FROM sent JOIN seen USING (id) WHERE sent.note > seen.note; SELECT count(*) FROM pairs'


def reproduce():
    for what, cores in [('control: one core', 1), ('two cores', 2)]:
        with cluster(worker_cores=cores, worker_memory='250m', layout_budget=0) as c:
            s = c.session()
            s.run(TABLE.format('sent', 'i', 'md5(i::text)', 900_000), TABLE.format('seen', '-i', "''", 1_000_000), "SET statement_timeout = '25s'")
            expect_equal(what, s.outcome(JOIN), [(120_000,)])
            expect_equal(f'{what}: the times that a heap was full', full_heaps(c), 0)


main(reproduce)
