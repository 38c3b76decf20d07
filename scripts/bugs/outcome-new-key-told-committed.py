# Open: rank 3.
"""Wrong answer: while a repeat is open, a job under a new key gets 40003 with the words that this key "has been committed", although it never ran.

Promise: docs/schemas-and-transactions.md: the words "has been committed" are said of a repeat.
Shown: a repeat's query fails, so the COMMIT in its message is skipped and it stays open. The client goes on to its next job, and is told not to send that job's work again.
Cause: coordinator/.../session/TransactionBlock.java, fail, settles the refusal of a second key (25001) by the outcome of the first.
Fix: leave that error as it is, or name the key that has been committed.
Until it is fixed: end a repeat with COMMIT or ROLLBACK before the next job.
"""
from harness import cluster, expect, main

WORK = "BEGIN; SET job_key = 'first'; TABLE staging; INSERT INTO t TABLE staging; DROP TABLE staging; COMMIT"


def reproduce():
    with cluster(workers=2) as c:
        s = c.session()
        s.run('CREATE TABLE t (k int)', 'CREATE TABLE staging AS SELECT 1 AS k', WORK)
        s.outcome(WORK)
        told = str(s.outcome("BEGIN; SET job_key = 'second'; INSERT INTO t VALUES (2); COMMIT"))
        ran = c.session().rows('SELECT k FROM t WHERE k = 2')
        expect('a job that never ran is not told that its key has been committed', ran or 'which has this key, has been committed' not in told, told)


main(reproduce)
