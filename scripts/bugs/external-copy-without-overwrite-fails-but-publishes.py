"""Broken promise: a COPY with OVERWRITE false to a new name in S3 fails with 42710, "exists", although it has published its file.

docs/external-files.md: only a file that exists fails the COPY, and a job that fails publishes nothing. The connection of the last request
breaks while the store is still working on it. The store answers the repeated request with 409 ConditionalRequestConflict, as S3 does for
concurrent conditional writes. S3ObjectStore.publishIfAbsent takes that for a name that is taken. FilePublication.outcomeOnceTaken looks for
its own file before it aborts the upload, and not after, and so misses a first request that ends in between.
"""
from _files import S3
from harness import cluster, expect, expect_equal, main


class SlowStore(S3):
    """Finishes the first completion of slow.csv only just before its upload would be aborted, or at the fourth request for it."""

    def __init__(self):
        super().__init__()
        self.working, self.requests = None, 0
        self.after = lambda operation, key: 'drop' if (operation, key, self.requests) == ('COMPLETE', 'slow.csv', 1) else None

    def perform(self, operation, key, *rest):
        if (operation, key) == ('COMPLETE', 'slow.csv'):
            self.requests += 1
            if self.requests < 4:
                self.working = self.working or (operation, key, *rest)
                return self.error(409, 'ConditionalRequestConflict')
        if self.working and operation in ('ABORT', 'COMPLETE'):
            super().perform(*self.working)
            self.working = None
        return super().perform(operation, key, *rest)


def reproduce():
    with cluster() as c:
        s, store = c.session(), SlowStore()
        store.create_location(s)
        expect_equal('without the fault, the COPY succeeds', s.outcome("COPY (SELECT 1) TO 's3://b/quick.csv' (OVERWRITE false)"), None)
        failure = s.outcome("COPY (SELECT 1) TO 's3://b/slow.csv' (OVERWRITE false)")
        failed = failure and not failure.startswith('40003')
        expect('a COPY that has failed has published nothing', not (failed and 'slow.csv' in store.objects), f'{failure}, and the store has {store.objects}')


main(reproduce)
