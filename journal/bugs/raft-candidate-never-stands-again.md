# A candidate that could not write its term never stood again

**Scripts.** None.

**Found by.** [A review of the fixes to the catalog's log](raft-review.md).

**How it showed.** The leader died while the other two members could not write for a few seconds. Their disks recovered, but a minute later both were
still "waiting for a majority to elect a leader".

**Cause.** Ratis ends an election's thread at any exception, but leaves the member a candidate, and only a follower starts an election. Our code hears of
a failed write only if it was made for another member's message.

**Fix.** A member that has been a candidate for ten seconds is made a follower again. It is not restarted, since of three members it would then wait for
the dead one.

**Test.** `CatalogServerTest.candidatesThatCouldNotWriteTheirTermStandAgain`.
