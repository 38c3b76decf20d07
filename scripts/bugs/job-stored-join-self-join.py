# Open: rank 2.
"""Crash: with a stored join in place, a query that reads one of its two tables twice fails with XX000 whenever the join is put back.

Promise: docs/guarantees.md, "Second layouts": "No job waits for a layout, or fails for the loss of one", and the naive plan is the
fallback after every internal error. A layout that the system may add by itself must not make a valid query fail.
Shown: `legs a JOIN ships s ON a.shipment = s.id JOIN legs b ON b.shipment = s.id` runs under `planner = naive`. After ADD LAYOUT ... JOIN
it fails with XX000 "the plan checker rejected the plan ... both inputs define the same column".
Cause (read from the code): optimizer/memo/StoredJoinReads.java, find. `joinsByRead.putIfAbsent(plan, replaced)` is keyed by the read alone.
The read of `a JOIN s` and that of `b JOIN s` are the same plan when only columns of s are needed, so Optimizer.settleStoredJoins
puts back the join with the wrong alias, and that alias is then scanned twice with the same column ids. The aware planner takes the same
path once a job has been planned again twice, and its own fallback is the naive planner; that was not reproduced.
Fix: remember the replaced join for the expression that was chosen, not for the read's plan.
"""
from harness import cluster, expect_equal, main

QUERY = 'SELECT s.id FROM legs a JOIN ships s ON a.shipment = s.id JOIN legs b ON b.shipment = s.id ORDER BY 1 LIMIT 1'
GROUPED = ('SELECT s.id, count(*) FROM legs a JOIN ships s ON a.shipment = s.id JOIN legs b ON b.shipment = s.id '
           'GROUP BY 1 ORDER BY 1 LIMIT 1')


def reproduce():
    with cluster(layout_budget=0) as c:
        s = c.session()
        s.run('CREATE TABLE legs PARTITIONED BY HASH (id) AS SELECT i AS id, i % 50000 AS shipment FROM generate_series(1, 100000) g(i)',
              'CREATE TABLE ships PARTITIONED BY HASH (price) AS SELECT i AS id, i % 1100 AS price FROM generate_series(1, 50000) g(i)',
              'SET planner = naive')
        expect_equal('control: naive, without the stored join', s.outcome(QUERY), [(1,)])
        s.run('SET planner = aware',
              'ALTER TABLE ships ADD LAYOUT j (id, price) JOIN legs ON id = legs.shipment PARTITIONED BY HASH (id)')
        expect_equal('control: aware, with the stored join', s.outcome(QUERY), [(1,)])
        s.run('SET planner = naive')
        expect_equal('naive, with the stored join', s.outcome(QUERY), [(1,)])
        expect_equal('naive, grouped', s.outcome(GROUPED), [(1, 4)])


main(reproduce)
