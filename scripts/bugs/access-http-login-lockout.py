# Open: rank 3.
"""Security: a client without a password keeps users at other addresses from logging in to the console and the job API.

Promise: docs/console.md: passwords are checked "One at a time for each address, with a pause of 250 ms after a wrong one. About 16 may wait."
Shown: 127.0.0.1 keeps 24 requests with a wrong password open. A user at 127.0.0.2 logs in. The same user at 127.0.0.9 gets 503, or waits behind the other's
pauses. One address so locks out an eighth of all others, and eight addresses in a row lock out everybody, admin included.
Cause: gateway/login/HttpAuthenticator.java, checkPassword: there are eight queues, and not one for each address. The queue is the address's hashCode
modulo 8, which for IPv4 is its last three bits. Confirmed by this script.
Fix: keep a queue for each address while it has requests, and bound the hashing of all addresses together separately, without pausing under that bound.
"""
import base64
import http.client
import threading
import time

from _security import PASSWORD, users
from harness import cluster, expect, main


def ask_for_token(port, source, password):
    connection = http.client.HTTPConnection('127.0.0.1', port, timeout=30, source_address=(source, 0))
    try:
        connection.request('POST', '/api/tokens', headers={'Authorization': 'Basic ' + base64.b64encode(f'ann:{password}'.encode()).decode()})
        return connection.getresponse().status
    except OSError as error:
        return str(error)
    finally:
        connection.close()


def reproduce():
    with cluster() as c:
        users(c, 'ann')
        port = int(c.status()['console'].rsplit(':', 1)[1])
        stop = threading.Event()

        def guess():
            while not stop.is_set():
                ask_for_token(port, '127.0.0.1', 'wrong')
                time.sleep(0.02)
        for _ in range(24):
            threading.Thread(target=guess, daemon=True).start()
        time.sleep(2)
        try:
            for what, source in (('control: ', '127.0.0.2'), ('', '127.0.0.9')):
                statuses = [ask_for_token(port, source, PASSWORD) for _ in range(8)]
                expect(f'{what}a user at {source} can log in', set(statuses) == {200}, statuses)
        finally:
            stop.set()


main(reproduce)
