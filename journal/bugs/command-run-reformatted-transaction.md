# A night cannot be resumed after a finished transaction has been reformatted

**Scripts.** `command-run-reformatted-transaction`

**How it showed.** With line breaks added to a finished transaction, the night got 22023 for it, and skipped the INSERT after it. Nothing was repeated or lost, and the error names the job.

**Cause.** The key is made of the words, but the cluster compares the exact text under it.

**Fix.** None; the bug is open. For a single statement, `run` [asks whether the key's job is done](command-run-cannot-resume.md). That was not extended to transactions,
where the cluster cannot tell another spelling from another search path. Comparing words in the cluster has not been tried.

**Test.** The script, which is expected to fail.
