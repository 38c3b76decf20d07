# Open: rank 2.
"""Wrong answer: a committed transaction gets a definite error when it is sent again, if its client waits for the answer to a failing statement before it sends the key.

Promise: docs/guarantees.md, "Any other error: Nothing was published, or ever will be", and a key that is set anywhere names the whole transaction.
Cause: until its key arrives, the repeat cannot be told from a new transaction. No fix is possible: see journal/bugs/outcome-late-key.md.
Set the key before BEGIN, or right after it.
"""
from _session import transaction
from harness import cluster, expect, main


def reproduce():
    with cluster(workers=2) as c:
        work = ['BEGIN', 'CREATE TABLE u (k int)', "SET job_key = 'k'", 'INSERT INTO u VALUES (1)', 'COMMIT']
        assert transaction(c.session(), *work) is None
        error = transaction(c.session(), *work)
        expect('the repeat gets no definite error', error is None or error.startswith('40003'), error)


main(reproduce)
