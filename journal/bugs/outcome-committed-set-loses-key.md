# A key was forgotten if its SET was committed before the work

**Found by.** A model that tested drivers.

**How it showed.** psycopg2 without autocommit sent SET job_key, a COMMIT, and then its batch. No job had the key, so a repeat stored every row twice.

**Cause.** A transaction adopts a key that its message is going to set, and its end removed that key from the session even if no work had used it.

**Fix.** A committed transaction that did no work leaves the key to the session.

**Test.** `ResentBatchTest.aKeyWhoseSetIsCommittedNamesTheWorkThatFollows`.
