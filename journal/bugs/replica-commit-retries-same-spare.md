# A commit that lacked a replica kept asking the same worker

**Scripts.** None. It was a lead.

**Found by.** The review before the fixes began, as a lead.

**How it showed.** `ALTER TABLE COMPACT`, which needs three replicas, was refused while one worker could not write, although others could.

**Cause.** `OutputCommitter.copy` chose the first spare on each of its three tries.

**Fix.** It remembers the workers that took no copy, and asks others first.

**Test.** `OutputCommitterTest.aCopyThatTheFirstSparesDoNotTakeGoesToTheNext`.
