# A worker deleted the intact one of two copies on its disks

**Scripts.** `store-intact-copy-deleted-for-newer`

**Found by.** A model that tested copies and repair.

**How it showed.** A disk came back with the last intact copy of a file, and the restarting worker deleted it.

**Cause.** Of two copies, the one with the later time was kept, unread.

**Fix.** All stay until the file is first opened. Its reader brings the checksum, and the others go only once one has passed it. Comparing them at the start would have read a whole disk before the worker serves.

**Test.** `SeveralDisksTest.ofAFileOnSeveralDisksTheIntactReplicaStaysHoweverOldItIs`

**Cost.** The first reader of such a file waits while it is read whole.
