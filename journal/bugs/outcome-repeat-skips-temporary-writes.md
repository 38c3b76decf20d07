# A repeat confirmed writes to temporary tables that it had not made

**Scripts.** None; [a hunt](outcome-hunt.md) found the first case with random overlapping sendings, and the second by reading.

**Found by.** [A hunt in sessions, keys and transactions](outcome-hunt.md).

**How it showed.** After `DROP TABLE stage, source` in a repeat, the temporary `stage` was still there, and a later table of that name kept its old rows.
An INSERT into a temporary table that was cancelled, timed out or lost its workers was answered with `INSERT 0 0`.

**Cause.** A statement was skipped whole unless it changed only temporary tables. Every definite error of a repeat's write was put down to what the first sending had changed.

**Fix.** Such a DROP runs for its temporary names. An error of the classes 53, 57, 58 and XX reaches the client as 40003 with "has been committed", and does not fail the repeat.
A write whose source the first sending has dropped or renamed was [fixed later](outcome-repeat-leaves-wrong-temporary-table.md).

**Test.** `KeyOutcomesTest`: `aRepeatDropsTheTemporaryTableThatIsNamedBesideAPublishedOne` and `aRepeatIsToldIfItsWriteToATemporaryTableIsCancelled`.
