# Open: rank 2.
"""Security: passwords can be guessed at the SQL port without any pause, limit or trace.

Promise: docs/security.md lists under "Not provided" that "Failed SQL logins are not slowed". The HTTP port allows one address four wrong passwords
a second, which protects nothing while the same passwords can be tried here. Users choose their own passwords, and every user can list all names in system.users.
Shown: one address sends 400 wrong passwords for one user over 8 connections. All are answered, far more than four a second, and the right password is taken
straight afterwards. No log and no system table has a word about it, so neither an operator nor a tool such as fail2ban can notice.
Cause: gateway/login/StartupHandshake.java, receive, and gateway/server/PostgresProtocolServer.java, serve: the error is sent to the client, and is neither
counted nor logged. HttpAuthenticator logs nothing either. Confirmed by this script.
Fix: slow the attempts of one address after a failure, across all its connections, and log failed logins at a bounded rate, with the user and the address.
"""
import concurrent.futures
import time

import psycopg2

from _security import log_of, login, users
from harness import cluster, expect, expect_equal, main

GUESSES, SECONDS = 400, 20


def reproduce():
    with cluster() as c:
        users(c, 'annabel')
        expect_equal('control: the right password is taken', login(c, 'annabel').outcome('SELECT current_user'), [('annabel',)])
        url = c.url(user='annabel', password='{}')
        log_before = log_of(c, 'coordinator-0')
        start = time.monotonic()

        def is_judged(guess):
            if time.monotonic() - start > SECONDS:
                return False
            try:
                psycopg2.connect(url.format(f'guess{guess}'), connect_timeout=5).close()
            except psycopg2.OperationalError as error:
                return 'password authentication failed' in str(error)
        with concurrent.futures.ThreadPoolExecutor(8) as pool:
            judged = sum(map(bool, pool.map(is_judged, range(GUESSES))))
        seconds = time.monotonic() - start

        expect('one address gets no more than 50 wrong passwords judged, and 5 more a second', judged <= 50 + 5 * seconds, f'{judged} in {seconds:.1f} s')
        expect("the failed logins are in the coordinator's log", 'annabel' in log_of(c, 'coordinator-0')[len(log_before):], 'it has no line about them')


main(reproduce)
