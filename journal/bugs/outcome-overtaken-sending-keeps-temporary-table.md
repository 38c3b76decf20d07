# An overtaken sending that kept a temporary table got 40003 once

**Scripts.** `outcome-overtaken-sending-keeps-temporary-table`

**Found by.** [A review of the later fixes to outcomes](outcome-later-review.md), as what was left of a bug that [the promise check](../promise-check.md) found.

**How it showed.** It is what was left of [a bug that the promise check found](outcome-overtaken-sending-told-unknown.md).

**Cause.** The later sending's workspace had writes that must be kept and writes that must not, and a temporary table could have copied the rows of both sendings.

**Fix.** A keyed transaction that writes a temporary table tells the catalog its key (`WatchKey`). In the very log entry in which another sending commits that key, the catalog discards all its other writes (`OvertakenSendings`).
So no statement can pin both, and the transaction is from then on like any repeat: its COMMIT returns the first outcome and keeps its temporary tables.
This also mends a repeat whose key came after its first write. It lost its temporary writes silently, or in the first sending's own session made them twice.

**Test.** `KeyOutcomesTest`: `aSendingThatIsOvertakenKeepsItsWritesToTemporaryTables`, `aTemporaryTableNeverGetsTheRowsOfBothSendings`, `aWriteThatIsOvertakenWhileItRunsIsNotPublishedWithTheTemporaryTables` and
`aRepeatWhoseKeyComesLateFillsItsTemporaryTableOnce`. The first replaces `aSendingThatIsOvertakenDoesNotPretendToHaveFilledItsTemporaryTables`, which asserted the 40003. It checks the same rows, and `system.jobs` too.

**Cost.** One more log entry for such a transaction. Cluster version 5 adds the command `WatchKey`, and `watched_key` and `overtaken` in a workspace's image. Until an upgrade is finalized, the answer is 40003 as before.
