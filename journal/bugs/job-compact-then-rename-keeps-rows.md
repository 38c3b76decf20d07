# If a transaction compacts a table and then renames or moves it, a stored join of another table keeps the deleted rows on disk

**Scripts.** `job-compact-then-rename-keeps-rows`

**Found by.** [A second review of the later fixes](second-review.md).

**How it showed.** See the script, and [the review that found it](second-review.md).

**Cause.** coordinator/.../session/TransactionWrites.java, repeatErasure, runs the COMPACT again under the name that it had, and ignores its error.

**Fix.** A transaction keeps the tables that it has compacted by their newest names. One that it has also dropped is like any dropped partner: the next COMPACT of any table empties its joins.

**Test.** `StoredJoinTest.thePartnersRowsAreErasedAlsoInATransactionOrUnderAnotherName`.
