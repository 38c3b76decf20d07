# Open: rank 3, by a race.
"""Broken promise: when two sendings of a keyed transaction fail at the same moment, one can get 40003 "is still running" and not the key's outcome, with no fault.

Promise: P22 of docs/promises.md: a job that is sent again "waits for or returns its first outcome".
Shown: two sessions send the same failing transaction at once, up to 200 times. The promise check's seed 352 met it four times.
Cause (read from the code): a failure is recorded under its key as a job that begins and then ends. KeyOutcomes.outcomeOf does not wait for a holder that it finds in between.
"""
from concurrent.futures import ThreadPoolExecutor

from harness import cluster, expect, main


def send(session, key):
    outcome = session.outcome(f"SET job_key = '{key}'; BEGIN; INSERT INTO t VALUES (NULL); COMMIT")
    session.outcome('ROLLBACK')
    return outcome


def reproduce():
    with cluster() as c, ThreadPoolExecutor(2) as pool:
        sessions = [c.session(), c.session()]
        sessions[0].run('CREATE TABLE t (k int NOT NULL)')
        outcomes = (outcome for n in range(200) for outcome in pool.map(send, sessions, [f'k{n}'] * 2))
        other = next((outcome for outcome in outcomes if not str(outcome).startswith('23502')), None)
        expect('every sending is told 23502', other is None, other)


main(reproduce)
