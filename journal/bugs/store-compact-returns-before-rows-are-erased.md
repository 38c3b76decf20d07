# COMPACT said nothing of a worker that still had the rows

**Scripts.** `store-compact-returns-before-rows-are-erased`

**Found by.** A model that tested copies and repair.

**How it showed.** With one worker down, TRUNCATE and COMPACT succeeded with no notice, and the rows stayed on that disk.

**Cause.** COMPACT looks only at the files that the table still has. The catalog forgets the holders of the others.

**Fix.** Nothing can erase the disk of a worker that is down, so the notice and `system.unerased_copies` name every such worker, until it is back or has been drained.
Remembering the holders of all dead files would name fewer, but would miss the files of failed attempts and revoked copies.

**Test.** `HousekeepingFaultsTest.aCompactNamesTheWorkerThatMayStillHaveTheRows`

**Cost.** An absent worker is named even if it never had the table. Workers that are up still delete their files a few seconds after COMPACT has returned.
