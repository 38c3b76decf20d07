# A user who replaced another inherited a table, or lost its grants

**Scripts.** None; [a review](outcome-last-review.md) found the first case on a cluster, and the second by reading.

**Found by.** [A review of the last fixes to sessions and keys](outcome-last-review.md).

**How it showed.** A transaction dropped and created `eve`. While it was open the old `eve` created a table, which the transaction then wrote to. After COMMIT the new `eve` owned it.
An overtaken sending that committed its temporary tables replaced the user once more, which took away what the first sending had granted.

**Cause.** Owners are kept by name, and COMMIT took every object that the transaction had a copy of for the successor's. Overtaking discarded the copies, but not the successors.

**Fix.** The replacement is refused with 2BP01 if the user owns one of the copies by then. An object of that user's which is copied later counts as another session's change, and gives 40001. Overtaking discards the successors too.

**Test.** `TransactionsTest`: `aNewUserDoesNotInheritWhatTheReplacedOneHasCreatedMeanwhile` and `anOvertakenSendingDoesNotReplaceItsUserAgain`.
