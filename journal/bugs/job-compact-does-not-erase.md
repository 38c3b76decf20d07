# COMPACT left deleted rows on disk

**Scripts.** `job-compact-does-not-erase`

**Found by.** The review before the fixes began.

**How it showed.** A deleted value stayed in a file that a second layout did not cover, and in a stored join of another table.

**Cause.** One job takes only files that the same layouts cover, 20,000 at most, and changes only its own table.

**Fix.** Files with deleted rows go first, and `DeletedRowEraser` runs further jobs until none of them is left. It then has the system empty each stale stored
join that holds rows of the table. A COMPACT that cannot rewrite such a file waits for workers, and fails with 53000.

**Test.** `CompactTableStatementTest.deletedRowsAreErasedWhetherOrNotASecondLayoutCoversTheirFiles` and
`StoredJoinTest.compactingThePartnerErasesItsDeletedRowsFromTheJoin`.

**Cost.** The statement reads the table's manifest once more, and may be several jobs. Only the first has the statement's key, so a client that hears no answer
must send it again. No format changed.
