# system.jobs says `done` of a write that was rolled back

**Scripts.** `outcome-rolled-back-write-stays-done`

**How it showed.** After BEGIN, INSERT and ROLLBACK the table had no such row, and the INSERT was `done`, like one that had been committed. This is W8 of [the promises](../../docs/promises.md).

**Cause.** A write's row is final when its statement returns, and nothing ties it to the end of its transaction.

**Fix.** None; the bug is open. A change was [considered and not made](outcome-leads.md): P27 asks that the row be complete when its statement returns, and agree with what the client was told.
The row of the COMMIT says whether anything was published.

**Test.** The script, which is expected to fail.
