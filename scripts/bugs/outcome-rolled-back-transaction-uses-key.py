# Open: rank 2.
"""Broken promise: a pause of its coordinator fails a keyed transaction for good, and every repeat under its key gets 40001.

Promise: P25, P49 and P73 of PROMISES.md. docs/schemas-and-transactions.md: a transaction whose coordinator is declared dead "is rolled
back", "One that is rolled back does not" use its key up, and "If the outcome of a keyed transaction is unknown, send all of it again."
docs/guarantees.md: "A wrong declaration costs only time". journal/transactions.md: "An error that no client sees now leaves the key free."
Shown: a coordinator is paused just before COMMIT, or just before a later INSERT, and is declared dead. The client stops waiting, which the
coordinator cannot tell, and sends the transaction again through another, under the same key. Meanwhile the first wakes up. The repeat
gets 40001, "the transaction was rolled back ...; send it again", and so does every later one. Nothing conflicts with it.
A keyed INSERT by itself succeeds under the same fault. This is a second way, beside the one that 4e8c25d9 closed, to the symptom of the
NetworkFaultsTest failure among the open problems: 40001 after the client has timed out.
Cause (confirmed): catalog/.../schema/CatalogTransaction.java, lost, is an ordinary failure. JobCommandProcessor.runAtOnce records it under the
key for a COMMIT, and coordinator/.../session/TransactionBlock.java, settlesKey, for any other statement.
Fix: treat a lost workspace as an unknown outcome or a refusal, which leaves the key free. That is safe, since a closed workspace can never be published.
"""
import concurrent.futures
import os
import signal
import time

from harness import cluster, expect, expect_equal, main


def reproduce():
    with cluster(coordinators=2) as c:
        s, first = c.session(1), c.nodes('coordinator')[0]
        cases = {'plain': ('control: a keyed INSERT', [], ['INSERT INTO plain VALUES (1), (2)']),
                 'a': ('paused before COMMIT', ['BEGIN', 'INSERT INTO a VALUES (1), (2)'], ['COMMIT']),
                 'b': ('paused before an INSERT', ['BEGIN', 'INSERT INTO b VALUES (1)'], ['INSERT INTO b VALUES (2)', 'COMMIT'])}
        abandoned = {}
        for table, (_, before, _) in cases.items():
            s.run(f'CREATE TABLE {table} (i int)')
            abandoned[table] = c.session(0)
            abandoned[table].run(f"SET job_key = '{table}'", *before)
        repeats = {table: c.session(1) for table in cases}

        with concurrent.futures.ThreadPoolExecutor() as pool:
            os.kill(first['pid'], signal.SIGSTOP)
            unheard = {table: pool.submit(abandoned[table].outcome, after[0]) for table, (_, _, after) in cases.items()}
            deadline = time.monotonic() + 60
            while s.rows('SELECT state FROM system.nodes WHERE name = %s', [first['name']]) == [('up',)] and time.monotonic() < deadline:
                time.sleep(.5)
            os.kill(first['pid'], signal.SIGCONT)
            concurrent.futures.wait(unheard.values())

        for table, (what, before, after) in cases.items():
            errors = [error for error in map(repeats[table].outcome, [f"SET job_key = '{table}'"] + before + after) if error]
            expect_equal(f'{what}: the repeat succeeds', errors, [])
            expect_equal(f'{what}: its rows are there once', s.rows(f'SELECT count(*) FROM {table}'), [(2,)])
            told = unheard[table].result()
            expect(f'{what}: the key has one outcome', errors or not told or told.startswith(('08', '57P0', '40003', '53000')), told)


main(reproduce)
