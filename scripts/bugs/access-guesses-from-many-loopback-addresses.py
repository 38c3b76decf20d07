# Open: rank 3, by a race.
"""Security: a local process gets four password guesses a second from each loopback address that it uses, and so has no real limit.

Promise: docs/security.md limits the wrong passwords from one address, which is meant to be one machine.
Cause: all of 127.0.0.0/8 is local. One limit for it all would let a local process lock out every other, as in access-http-login-lockout.
Each guess is logged. On a very slow machine the guesses may take too long to show this.
"""
import base64
import contextlib
import http.client
import time
from concurrent.futures import ThreadPoolExecutor
from urllib.parse import urlparse

from harness import cluster, expect, main

GUESSES = 60


def guess(console: str, source: str) -> int:
    url = urlparse(console)
    with contextlib.closing(http.client.HTTPConnection(url.netloc, source_address=(source, 0), timeout=120)) as connection:
        connection.request('POST', '/api/tokens', headers={'Authorization': 'Basic ' + base64.b64encode(b'admin:wrong').decode()})
        return connection.getresponse().status


def reproduce() -> None:
    with cluster(workers=2) as c, ThreadPoolExecutor(8) as pool:
        console = c.status()['console']
        for label, sources in ('control: one address', ['127.0.0.2'] * GUESSES), ('many addresses', [f'127.0.1.{n + 1}' for n in range(GUESSES)]):
            start = time.monotonic()
            assert set(pool.map(guess, [console] * GUESSES, sources)) == {401}
            seconds = time.monotonic() - start
            expect(f'{label}: no more than 20 guesses are judged, and 5 more a second', GUESSES <= 20 + 5 * seconds, f'{GUESSES} in {seconds:.1f} s')


main(reproduce)
