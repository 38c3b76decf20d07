# Open: rank 1.
"""Broken promise: one broken link between two of three workers makes every write with a full exchange fail, for as long as it lasts.

Promise: DESIGN.md, "cutting off ... a node may cost time", and "other data may be recomputed, so carry on without it instead of
waiting". docs/guarantees.md, "On a full network": a worker that cannot reach another "has that job's tasks moved".
Shown: three workers each hold every file, and all reach the coordinator. Only the link between workers 0 and 1 is cut, so
workers 0 and 2, or 1 and 2, could run the whole job and keep two copies. A CREATE TABLE AS that repartitions is refused after
about 25 s with 53000, "an output needs copies on two machines, but only one can be reached", which is not true. The same cause
fails jobs on a large cluster, with 53000, once all holders of one file are ends of broken links. With 80 workers and 1.5% of the
pairs cut, 14 of 117 jobs failed so, and none was wrong. That is the likely reason for the failure on 1,000 machines.
Cause: coordinator/.../dispatch/TaskDispatcher.java, handleFault, and AttemptDataTracker.markLost (confirmed by the coordinator's
log). TaskFault.WorkerLost names only the holder, and the holder is then lost to the whole attempt, for all readers and as a
source of files. Each end of the link reports the other, so both are lost. Every new attempt starts with no memory of the link and
meets it again: AttemptDataTracker.avoid leaves out at most a quarter of the workers, which is none of three.
Fix: record broken links as pairs (the reporter and the holder). Move the reading task, or fetch through a third worker, and give
up at most one end of a link, choosing the end so that every file keeps a holder. Carry the pairs over to later attempts.
"""
from _links import both_ways, cuttable_cluster, enter_namespace, wait_for_three_copies, within
from harness import expect, expect_equal, main

WRITE = 'CREATE TABLE {} PARTITIONED BY HASH (ref) AS SELECT * FROM t'
CHECK, WANTED = 'SELECT count(*), sum(ref) FROM {}', [(30000, 449985000)]


def reproduce():
    with cuttable_cluster(workers=3, worker_memory='300m') as (c, network):
        s = c.session()
        s.run('CREATE TABLE t PARTITIONED BY HASH (id) AS SELECT i AS id, i * 7 % 30000 AS ref FROM generate_series(1, 30000) g(i)')
        wait_for_three_copies(s, 't')
        s.run(WRITE.format('before'))
        expect_equal('the write on a sound network', s.outcome(CHECK.format('before')), WANTED)

        network.cut(both_ways((0, 1)))
        # The first job may slip through while only one end has noticed the cut.
        for table in ('first', 'second'):
            outcome = within(120, s, WRITE.format(table))
            expect(f'the {table} write with one link cut succeeds', outcome is None, outcome)
            if outcome is not None:
                break
            expect_equal('its rows', within(120, s, CHECK.format(table)), WANTED)
        assert network.dropped() > 0, 'the filter dropped nothing'


enter_namespace()
main(reproduce)
