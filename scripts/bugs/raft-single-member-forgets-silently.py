# Open: rank 1.
"""Lost data: one flipped bit in the log of a catalog with one member silently undoes every later write.

Promise: docs/guarantees.md, a damaged disk "may fail a job, but never a right answer or a confirmed write", within limits. docs/catalog.md admits
this case in half a sentence. But unlike an old disk it can be recognized: the entry fails its checksum, and good entries follow it.
Shown: twenty confirmed INSERTs, a clean stop, and one bit flipped in the middle of the log. The cluster starts without any error, and answers with half
of the rows. Nothing tells the operator to restore a backup. From the code, and not shown here: the catalog gives out the same attempt
numbers again, and the files of the forgotten writes are deleted as the numbers pass them.
Cause (confirmed): catalog/.../raft/RatisSettings.java, forFolder sets CorruptionPolicy.WARN_AND_RETURN, "only an old disk, which rejoining repairs",
also for a member that has nobody to rejoin. NodeMain hides Ratis's warning. CatalogServer.load does refuse a damaged snapshot of a single member.
Fix: with one member, refuse to start if anything but padding follows the bad entry, and leave the folder as it is.
"""
import glob

from _store import is_running, node, wait_for
from harness import cluster, expect, expect_equal, main

QUERY = 'SELECT count(*), sum(k) FROM t'
RIGHT = [(20, 190)]


def reproduce():
    with cluster(layout_budget=0) as c:
        s = c.session()
        s.run('CREATE TABLE t (k int)')
        for k in range(20):
            s.run(f'INSERT INTO t VALUES ({k} + 0 * 77{k}77)')
        expect_equal('all rows are there at first', s.outcome(QUERY), RIGHT)
        c.stowage('down')
        segment, = glob.glob(f'{c.dir}/catalog-0/raft/*/current/log_inprogress_*')
        with open(segment, 'r+b') as log:
            log.seek(log.read().index(b'771077'))
            log.write(b'6')
        c.stowage('up', '--only', 'catalog-0')
        member = node(c, 'catalog-0')['pid']

        def has_refused():
            with open(f'{c.dir}/logs/catalog-0.log') as log:
                return not member or not is_running(member) or ' SEVERE ' in log.read()
        assert wait_for(lambda: has_refused() or node(c, 'catalog-0')['state'] == 'up', 90)
        outcome = 'nothing'
        if not has_refused():
            c.stowage('up')
            outcome = c.session().outcome(QUERY)
        expect('the catalog has all confirmed rows, or refuses to answer', outcome == RIGHT or isinstance(outcome, str), f'it answers {outcome}')


main(reproduce)
