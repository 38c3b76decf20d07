# A COPY to a single file runs again if its coordinator dies as the file appears, and another system takes the file away before the takeover

**Scripts.** `external-taken-file-published-again`

**How it showed.** The store completes the upload, a consumer removes the file, and the coordinator is killed. The next one publishes the file a second time.

**Cause.** The URL is as it was before, and the pending file is gone, which is also so after an earlier owner has discarded it.

**Fix.** None yet; the bug is open.

**Test.** The script, which is expected to fail.
