# Open: rank 3.
"""Broken promise: in a store like MinIO, a deletion that the store accepts and then holds for over 4 seconds can remove the `_SUCCESS` of confirmed output.

Promise: docs/guarantees.md: an attempt that was taken over publishes nothing else. No row is lost, but other readers wait for _SUCCESS.
Cause: such a store ignores If-Match, and checks a signature's expiry only as it accepts a request.
"""
from datetime import UTC, datetime

from _files import S3, Background, Gate, wait_until
from _store import kill
from harness import cluster, expect, main

COPY = "COPY (SELECT '%s' AS version) TO 's3://b/report' (OVERWRITE)"
DELETION = ('DELETE', 'report/_SUCCESS')


class ExpiringStore(S3):
    """Ignores the conditions of a deletion, and refuses a trial whose signature has expired. The marker's deletions arrive in time."""

    def perform(self, operation: str, key: str, query: dict[str, str], headers: dict[str, str], body: bytes) -> tuple[int, dict[str, str], bytes]:
        if 'X-Amz-Expires' in query and (operation, key) != DELETION:
            age = datetime.now(UTC) - datetime.fromisoformat(query['X-Amz-Date'])
            if age.total_seconds() > int(query['X-Amz-Expires']):
                return self.error(403, 'AccessDenied')
        return super().perform(operation, key, query, {} if operation == 'DELETE' else headers, body)


def reproduce() -> None:
    with cluster(coordinators=2) as c:
        first, second, store, late, done = c.session(0), c.session(1), ExpiringStore(), Gate(), []
        store.create_location(first)
        first.run(COPY % 'old', "SET job_key = 'k'")
        store.before = lambda *request: late.hold() if request == DELETION else None
        Background(first, COPY % 'new')
        assert late.reached.wait(60)
        kill(c, 'coordinator-0')
        second.run("SET job_key = 'k'", COPY % 'new')
        assert '_SUCCESS' in store.names('report')
        store.after = lambda *request: done.append(request)
        late.opened.set()
        assert wait_until(lambda: DELETION in done, 30)
        expect('the confirmed output keeps _SUCCESS', '_SUCCESS' in store.names('report'), store.names('report'))


main(reproduce)
