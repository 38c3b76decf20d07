# A key was forgotten if its SET was committed before the work

**Found by.** A model that tested drivers.

**How it showed.** psycopg2 without autocommit sent SET job_key, a COMMIT, and then its batch. No job had the key, so a repeat stored every row twice.

**Cause.** A transaction adopts a key that its message is going to set, and its end removed that key from the session even if no work had used it.

**Fix.** At first the key always stayed. A model that tested that showed the opposite case: a load with no rows leaves its key on a pooled connection, and the next borrower's write is skipped.
So it stays only in a declared batch. Otherwise the next work takes it if it is free, and a write is refused if it is not.
The extended protocol got that rule later: [outcome-key-of-empty-transaction-skips-other-work](outcome-key-of-empty-transaction-skips-other-work.md).

**Test.** `ResentBatchTest.aKeyWhoseSetIsCommittedNeitherSkipsNorDoublesTheNextWork`.
