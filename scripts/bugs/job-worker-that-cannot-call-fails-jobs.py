# Open: rank 1.
"""Broken promise: one worker that cannot call the others has the healthy ones given up, and so fails jobs with a full exchange.

Promise: DESIGN.md, "cutting off ... a node may cost time", and "other data may be recomputed, so carry on without it instead of
waiting". docs/guarantees.md: "links may fail in one direction", and a worker that cannot reach another "has that job's tasks moved".
Shown: of four workers, worker 0 cannot open or use connections to the other three, as after a wrong rule in its firewall. It still
sends heartbeats and answers calls. The other three are sound, and hold every file at least twice. A join is refused after about
40 s, with 53000, "no worker that holds the job's data can be reached". Stopping worker 0 altogether cures the cluster. More workers
help little: among 8, both repartitioning writes that were tried failed, and among 80, one such worker failed 14 of 38 mixed jobs.
Cause: coordinator/.../dispatch/TaskDispatcher.java, handleFault (confirmed by the coordinator's log). The worker that reports
TaskFault.WorkerLost is always believed and never suspected. Its task is launched on it again and again, since it stays the
preferred worker, and each time another healthy holder is marked lost, until a file has no holder left or the task has had
MOST_LAUNCHES. UnreachableWorkerList then lists those healthy workers, and never the one at fault, so later jobs do no better.
Fix: hold a failed fetch against the reader as well. Run the task elsewhere when its worker has failed to reach a holder that the
coordinator and other readers can reach, and leave out a worker that keeps accusing others. A worker that can send no copies
(TaskFault.Declined) needs the same treatment.
"""
from _links import cuttable_cluster, enter_namespace, wait_for_three_copies, within
from harness import expect_equal, main

JOIN, WANTED = 'SELECT count(*), sum(b.id) FROM t a JOIN t b ON b.id = a.ref', [(30000, 450015000)]


def reproduce():
    with cuttable_cluster(workers=4, worker_memory='300m') as (c, network):
        s = c.session()
        s.run('CREATE TABLE t PARTITIONED BY HASH (id) AS SELECT i AS id, 1 + i * 7 % 30000 AS ref FROM generate_series(1, 30000) g(i)')
        wait_for_three_copies(s, 't')
        expect_equal('the join on a sound network', s.outcome(JOIN), WANTED)

        network.cut([(0, 1), (0, 2), (0, 3)])
        expect_equal('the join while worker 0 cannot call the others', within(180, s, JOIN), WANTED)
        assert network.dropped() > 0, 'the filter dropped nothing'


enter_namespace()
main(reproduce)
