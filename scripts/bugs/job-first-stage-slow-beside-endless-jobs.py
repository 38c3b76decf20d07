# Open: rank 3, by a race.
"""Broken promise: just after eight users have started endless jobs, another's job of a second takes over three times as long as an equal share would give.

Promise: docs/execution.md, "Busy users get equal shares, and a user who has just come takes the cores at once".
Cause: they fill the places for long jobs and for short ones. A first stage then gets only idle cores, until an eviction frees a place.
"""
import threading
import time

from harness import Session, cluster, expect, main

ENDLESS = 8
QUERY = "SELECT count(*) FROM generate_series(1, %s::bigint) i WHERE md5(i::text) = ''"


def seconds(session: Session, rows: int) -> float:
    start = time.monotonic()
    session.rows(QUERY, [rows])
    return time.monotonic() - start


def reproduce() -> None:
    with cluster(workers=1, worker_cores=1) as c:
        s = c.session()
        s.run(*(f"CREATE USER u{n} PASSWORD 'long-password'" for n in range(ENDLESS)))
        others = [c.session(user=f'u{n}', password='long-password') for n in range(ENDLESS)]
        rows = int(2_000_000 / min(seconds(s, 2_000_000) for _ in range(4)))
        alone = seconds(s, rows)
        for other in others:
            threading.Thread(target=other.outcome, args=(QUERY, [10 ** 13]), daemon=True).start()
        time.sleep(8)
        beside = seconds(s, rows)
        expect('the job gets a third of its share', beside < 3 * (ENDLESS + 1) * alone, f'{beside:.1f} s, and {alone:.1f} s alone')


main(reproduce)
