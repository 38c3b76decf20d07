# A COMMIT succeeded although its writes to temporary tables were lost

**Scripts.** None; the review of these fixes found it.

**Found by.** [A review of the fixes to outcomes](outcome-review.md).

**How it showed.** An earlier sending of a keyed transaction was committed while this one ran. Its temporary table was then empty, and its queries could see rows twice.

**Cause.** One workspace held both the writes that had to be dropped and those that had to be kept.

**Fix.** Such a sending gets 40003. The next is a repeat from its start, and runs its temporary writes. From cluster version 5 it
[gets the first outcome at once](outcome-overtaken-sending-keeps-temporary-table.md).

**Test.** `KeyOutcomesTest.aSendingThatIsOvertakenKeepsItsWritesToTemporaryTables`.

**Cost.** One more log entry for a keyed transaction that writes a temporary table.
