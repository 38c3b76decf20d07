# One long query of system tables stopped every other large read of them

**Scripts.** None. A review read it from the code.

**Found by.** A review, by reading. Which one is not recorded.

**How it showed.** A statement keeps the permit for large reads until its plan has run. Meanwhile every read of more than 1 MB waited a minute, and failed with 53000.

**Cause.** There was one permit, whatever the size of the read. Besides, each scan was weighed alone, so a statement with many scans had no limit.

**Fix.** Other users' reads share a 48th of the heap beside the permit, and each user may take half of what is left. All scans of a statement count together, up to 64 MB or a twelfth of the heap.
Ending the long statement was rejected, since it may be somebody's job.

**Test.** `SystemTableReadLimiterTest.otherUsersShareTheRoomBesideALongRead`.

**Cost.** Up to an eighth more of a coordinator's heap. A read that weighs more than a 96th of the heap still waits for the permit.
