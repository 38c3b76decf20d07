# Open: rank 3, by a race.
"""Broken promise: a result of long rows is refused with 53000, and does not wait, while other statements of its user hold that user's memory. `bench hostile` counts that as a problem.

Promise: `bench hostile` allows a sound COPY TO STDOUT no such error. docs/security.md states the limit.
Cause: ClientMemoryPool lets only a session that needs under 1 MB wait, since larger ones could wait for each other.
"""
import io
import queue
import threading

import psycopg2
from harness import Session, cluster, expect, main

READERS = 40


class HeldOutput(io.RawIOBase):
    """Says that a COPY has begun, and then takes nothing until it is released."""

    def __init__(self, news: queue.Queue[str], release: threading.Event) -> None:
        self.news, self.release = news, release

    def write(self, _: object) -> int:
        if not self.release.is_set():
            self.news.put('begun')
            self.release.wait()
        return 0


def copy(session: Session, output: HeldOutput, errors: list[str]) -> None:
    try:
        session.connection.cursor().copy_expert('COPY t TO STDOUT', output)
    except psycopg2.Error as error:
        errors.append(error.pgcode)
        output.news.put('failed')


def reproduce() -> None:
    with cluster(coordinator_memory='640m') as c:
        c.session().run("CREATE TABLE t AS SELECT i, repeat(md5(i::text), 100000) AS v FROM generate_series(1, 8) i")
        news: queue.Queue[str] = queue.Queue()
        release, errors, readers = threading.Event(), [], []
        try:
            while len(readers) < READERS and not errors:
                readers.append(threading.Thread(target=copy, args=(c.session(), HeldOutput(news, release), errors)))
                readers[-1].start()
                news.get(timeout=25)
        except queue.Empty:
            print('one waits for the others')
        finally:
            release.set()
        for reader in readers:
            reader.join()
        assert set(errors) <= {'53000'}, errors
        expect('every COPY gets its rows once the others have ended', not errors, f'number {len(readers)} got {errors}')


main(reproduce)
