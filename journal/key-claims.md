# A key is claimed before its work starts

**In short.** One catalog command either returns a key's job, with the replies that its client got, or rolls back every other sending. A transaction is
then a run or a replay to its end. A key also numbers the parts into which a driver cuts a batch.

## The problem
Up to cbe1aa43, two sendings of a transaction raced until COMMIT, so either could become a repeat at any moment. `TransactionWrites` had five flags for that,
the catalog could strip an open transaction of its writes, and four known issues remained. A repeat reported 0 rows, and a repeated query got an error.

A relay that logged the messages of the real drivers showed a fifth, silent fault. Under autocommit, with one key and everything sent twice:

| Driver | On the wire | Rows sent | Stored before | Stored now |
|---|---|---|---|---|
| pgJDBC 42.7, `PreparedStatement` or `Statement` | A Sync after 255 statements | 300 | 345 | 300 |
| pgJDBC with `reWriteBatchedInserts` | A few long statements, one Sync | 300 | 300 | 300 |
| psqlODBC 13, with or without `fast_executemany` | Bind, Execute and Sync for each row | 10 | 19 | 10 |
| psycopg 3 and asyncpg, `executemany` | | 12 | not tried | 12 |
| psycopg2's `execute_batch`; psqlODBC's `fast_executemany` with `UseServerSidePrepare=0` | | 130 | not tried | 130 |
| psqlODBC row by row with `UseServerSidePrepare=0` | | 130 | not tried | **259** |

## The claim
`ClaimKey` opens the transaction's workspace and claims its key in one log entry. A job that is sent by itself claims with the `Submit` that it needs
anyway. `KeyClaimsTest.aKeyCostsNoCommandOfItsOwn` counts the commands:

| Work | Before | Now |
|---|---|---|
| CREATE TABLE AS, with or without a key | Submit, Commit | The same. A keyed one under its own search path also saves the read of its views. |
| A keyed query | Submit, Finish | The same. The rows travel with Finish. |
| A keyed transaction, besides its statements | FindKeyHolder, OpenWorkspace, COMMIT; FindKeyHolder after each query that followed a write; WatchKey if it had temporary tables | ClaimKey, COMMIT |
| Its repeat | FindKeyHolder, and one or two COMMITs | ClaimKey |

The coordinator now compares the fingerprints, and the catalog only stores them. The outcome of a command is part of the stored format, so a rule in the
catalog can never change. The old rule is in `catalog.replay.VersionFiveKeys`.

**Two clients could fence each other for ever.** A is rolled back by B, sends again at once, and rolls B back. The race until COMMIT had no such case.

| Option | Verdict |
|---|---|
| A claim waits for the open sending | That sending's client is usually gone without a word, so the repeat would wait for a timeout. |
| A claim waits while the open sending runs a job | It needs a new query, and an upload or a client's pause looks idle. |
| **The loser's 40003 is held back until the winner ends, for at most twice the loser's age** | Chosen. Each round is twice as long as the last, and a client that has gone costs nothing. |

**`HeldFailure` could not go.** The plan was to delete it, since a claim has already fenced the earlier sendings when an error is told. But a sending that was
stuck in a paused coordinator can claim *after* a client has been told an error under a savepoint, and before that client rolls back. So the claim holds such
an error, and the command `HoldFailure` is gone. Making every error the outcome at once would end recovery by savepoints under a key.

**A wrong first try:** the catalog rejected a fenced sending by throwing 40003. Its client takes such a code for an unreachable catalog, and would have resumed
the job in the background without end. It is now a reply, `RolledBack`.

## What a key stands for
It stands for what was sent: text, values, COPY bytes, time zone and search path. `KeyContexts` and the meanings of names are gone. The price is that a
repeat under another path gets 22023 even if its names are qualified, and that a name which has come to mean another table is still a repeat.

Three things stayed, because each prevents a dropped write or a repeat without an outcome: the declared types (`$1 / 2`), the types that a client was told, and
whether a write was to a temporary table. The digests are computed as in version 5, so its keys can still be shown to be the same. Version 4's can only for a
single statement with default settings. All else gets 40003.

## Where a query's rows are kept

| Option | Verdict |
|---|---|
| A hidden table | It takes any size, but costs a second job and three copies for each keyed query, and a table's metadata in the catalog is larger than most results. Not built. |
| Run the query again on the same versions | It is wrong for `now()`, LIMIT and external files. |
| **Compressed pages in the catalog, 1 MB for a key** | Chosen. It costs no further round trip, and every result fits that can be sent at all: two columns of one name, an INTERVAL, COPY's lines. |

1 MB held 400,000 consecutive numbers or 50,000 MD5 digests, and not 3 million numbers. Larger results remain a stated limit, and a hidden table would be the
way to lift it. The rows are read ahead and stored before the first is sent, so a client that leaves half way loses nothing. Copying them as they pass would have
raced with `close`, and lost every cursor that is not read to its end.

## Where a batch ends
The protocol does not say. psqlODBC's batch is byte for byte a program that executes one statement ten times.

| Option | Verdict |
|---|---|
| The key stays until it is reset | Unkeyed writes of today's programs, and of a pool's next borrower, would be compared and dropped. |
| Hold the parts in one transaction | The client has been told that each is committed, and nothing marks the last. |
| End the batch after a pause | A stalled client would silently lose its key. |
| Go on for any statement that differs only in its constants | It would cover the table's last row and psycopg2's `executemany`. But two ordinary INSERTs after a key look the same, and the second has always run without one. |
| Go on for the same statement with parameters, or after a part of at least 100 statements | Built first. [A review](bugs/keys-ids-upgrade-review.md) showed that it skipped a pool's next write in any driver, and missed psycopg2's `execute_values`. |
| **Go on only where a driver cuts by default** | Chosen. Single writes count as a batch only on psqlODBC's connections, known by its first query, and until DEALLOCATE. Long parts must have just a driver's length, and an INSERT just a page's rows. |

That leaves a batch that ends exactly at such a cut, and one that is cut anywhere else. No rule on the server can settle either, since the bytes are the same. Both are stated as limits in [the manual](../docs/job-keys.md#batches-under-autocommit).
At first the lengths counted for every driver, so a write after a batch of 100 through psycopg 3, which never cuts, was skipped. They now count only for the driver that cuts there.
Only a word from the client, such as a setting that says "this key is for a batch", would remove the guess, and programs would have to change for it.

## Checks
Seed 1101 of the promise check (`--only resent,sessions`, 90 s, 16 faults) held, with 8 batches through JDBC, 73 through ODBC and 236 keyed queries. Writing its
check of repeated queries showed that a coordinator which had been declared dead still sent rows that it had failed to keep. It now sends none.

Seed 1102, with the default workloads (120 s, 19 faults), held too. So did simulations 1000 to 1079, and `bench faults --jobs 120 --faults 5`.
