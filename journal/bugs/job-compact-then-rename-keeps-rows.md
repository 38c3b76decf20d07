# If a transaction compacts a table and then renames or moves it, a stored join of another table keeps the deleted rows on disk

**Scripts.** `job-compact-then-rename-keeps-rows`

**How it showed.** See the script, and [the review that found it](second-review.md).

**Cause.** coordinator/.../session/TransactionWrites.java, repeatErasure, runs the COMPACT again under the name that it had, and ignores its error.

**Fix.** None yet; the bug is open.

**Test.** The script, which is expected to fail.
