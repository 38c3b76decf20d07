# An UPDATE failed with 40001 while another client appended to its table in transactions

**Scripts.** `job-transactions-starve-update`

**Found by.** A tester of jobs and transactions.

**How it showed.** Beside one client that sent `BEGIN; INSERT; COMMIT` again and again, as psycopg2 does by default, an UPDATE or a change of layout did all its work 65 times and failed. There was no fault.

**Cause.** Only a job's commit waited for [an older job that has lost a race](../job-retry.md#starvation). A transaction's INSERT commits to a private copy, and its COMMIT waited for nobody.

**Fix.** The catalog turns a COMMIT away, before it records it, while such a job reads and writes one of the transaction's tables. The coordinator sends it again, with the pauses of a job's deferred commit.
A COMMIT is as old as its transaction's last write. If it counted as a new job, a stream of UPDATEs could keep it waiting for good. A repeat under a key does not wait.

**Test.** `ConcurrentWritesTest.aStreamOfTransactionsCannotStarveAnUpdate`, which fails without the fix. The script held, and was removed.
`lostRacesCountOnlyOnceTheOlderWritersHaveEnded` used this very bug to make a job lose 70 races. Its 70 transactions now write before the job is sent, and commit at the same moments as before. Its assertions are unchanged.

**Cost.** A COMMIT may wait for up to an hour, and then fails with 40001. It is not in `system.jobs` meanwhile. A transaction that conflicts with the older job, as an append does with a change of layout, now fails with 40001 where it used to win.
It rests on the record of a transaction's writes, so it waits for cluster version 5. No format changes.
