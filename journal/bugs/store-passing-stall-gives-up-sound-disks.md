# A stall of all disks cost a worker all but one

**Found by.** A model that tested the fixes to writes, before any release had them.

**How it showed.** After all syncs had stalled for 75 s, as on one storage system, idle workers had given up all their disks but one, and tables stayed unreadable.

**Cause.** [A disk without a sync for a minute](store-disk-whose-syncs-hang-is-never-given-up.md) was given up, although the others hung just the same.

**Fix.** The minute starts again while all of a worker's disks stall.

**Test.** `HungDiskTest.itIsKeptWhileAllDisksStall`
