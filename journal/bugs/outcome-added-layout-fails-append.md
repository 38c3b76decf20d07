# A transaction that had only appended failed because a second layout was added

**Scripts.** `outcome-added-layout-fails-append`

**Found by.** A tester of keys and transactions.

**How it showed.** COMMIT got 40001 if the new layout's range bounds nested with those of another table.

**Cause.** The table then records who may know the bounds that it has borrowed. That mark was part of the digest of its rights, so it counted as a change of them.

**Fix.** The mark belongs to the layouts. It is left out of the digest, and a transaction's copy takes it over when it catches up with them, so COMMIT keeps the bounds hidden.

**Test.** `HiddenRowsTest.anAppendIsCommittedBesideALayoutWithBorrowedBoundsAndKeepsThemHidden`.

**Cost.** None. No table has the mark before cluster version 5.
