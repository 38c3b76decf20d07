# A transaction's COMMIT counts a copy on a worker that has died in the last 6 seconds, so its rows may be on only one live machine

**Scripts.** `replica-transaction-commits-on-dead-holder`

**How it showed.** With two workers, a transaction inserts rows. One worker is killed, and COMMIT is sent at once. It is confirmed.

**Cause.** JobCommandProcessor.addJob goes by the catalog's view of the workers. Unlike OutputCommitter, nothing calls the holders first.

**Fix.** None yet; the bug is open.

**Test.** The script, which is expected to fail.
