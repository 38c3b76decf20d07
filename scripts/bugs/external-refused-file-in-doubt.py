"""Broken promise: a COPY to a new single file ended for good with "its output may exist" if the store refused its last step.

Promise: the brief: a job is done, or else "reported failed or retried".
Cause: a refusal by S3 was settled as if the request might still be on its way.
"""
from _files import S3
from harness import cluster, expect, expect_equal, main


def reproduce() -> None:
    with cluster() as c:
        s, store = c.session(), S3()
        store.create_location(s)
        store.before = lambda operation, key: 403 if operation == 'COMPLETE' else None
        for overwrite in ('true', 'false'):
            for sending in ('first', 'second'):
                s.run(f"SET job_key = '{overwrite}'")
                outcome = s.outcome(f"COPY (SELECT 1) TO 's3://b/refused.csv' (OVERWRITE {overwrite})")
                expect(f'with OVERWRITE {overwrite}, the {sending} sending gets the refusal', str(outcome).startswith('42501'), outcome)
        expect_equal('nothing is left that could appear', (store.objects, store.uploads), ({}, {}))


main(reproduce)
