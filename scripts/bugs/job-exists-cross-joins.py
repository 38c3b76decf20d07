# Open: rank 2.
"""Hang: an EXISTS over two tables that are linked only through the outer row's key runs as a cross join, and does not end at real sizes.

Promise: docs/sql.md offers subqueries "correlated to any depth", and docs/optimizer.md says that columns which equal a third are joined with each other.
Shown: `EXISTS (SELECT 1 FROM legs l, scans c WHERE l.shipment = s.id AND c.shipment = s.id)` over 200,000 legs and scans is still running after 30 seconds.
With `c.shipment = l.shipment`, which means the same, it takes about a second. With 100,000 rows each it took nine minutes on a busy machine,
and other large jobs waited for admission behind it until they timed out.
Cause (the plan shows the keyless join; the place is read from the code): sql/subquery pulls both correlated equalities up into the semi join, and
nothing derives l.shipment = c.shipment for the join that stays below it.
Fix: when two columns of one input of a join equal the same column of the other, add their equality to that input.
"""
from harness import cluster, expect_equal, main

QUERY = 'SELECT count(*) FROM shipments s WHERE EXISTS (SELECT 1 FROM legs l, scans c WHERE l.shipment = s.id AND c.shipment = {})'


def reproduce():
    with cluster() as c:
        s = c.session()
        s.run('CREATE TABLE shipments AS SELECT i AS id FROM generate_series(1, 200000) g(i)',
              'CREATE TABLE legs AS SELECT id AS shipment FROM shipments', 'CREATE TABLE scans AS SELECT id AS shipment FROM shipments',
              "SET statement_timeout = '30s'")
        expect_equal('control: linked directly', s.outcome(QUERY.format('l.shipment')), [(200000,)])
        print(*(line for line, in s.rows('EXPLAIN ' + QUERY.format('s.id')) if 'Join' in line), sep='\n')
        expect_equal('linked through the outer key', s.outcome(QUERY.format('s.id')), [(200000,)])


main(reproduce)
