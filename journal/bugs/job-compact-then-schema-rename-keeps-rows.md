# If a transaction compacted a table and then renamed its schema, a stored join kept the deleted rows on disk

**Scripts.** None; it is a sibling of [the table's own rename](job-compact-then-rename-keeps-rows.md).

**Found by.** [A review of the later fixes to external files](external-later-review.md).

**How it showed.** The join still had its files after the COMMIT.

**Cause.** The transaction followed only renames of the table itself.

**Fix.** It follows those of its schema too.

**Test.** `StoredJoinTest.thePartnersRowsAreErasedAlsoInATransactionOrUnderAnotherName`
