# One large file that no holder could read stopped the repair of others

**Scripts.** None. It was shown with a real catalog and scripted workers.

**Found by.** [A hunt in storage](storage-hunt.md).

**How it showed.** A file of 100 MB lacked a copy, and none of its holders could read it. A sound file that needed the same target never got its third copy. Behind 2,500 small unreadable files it did not either.

**Cause.** Such a file is rightly kept, and so stays the most urgent. In every round it was tried first, and used up the 64 MB that its target may take. A thousand of them filled the catalog's list.

**Fix.** `ReplicaRepairer` remembers the files that no holder could read. The catalog lists them last, and the repairer gives them what is left of a round. They are still tried in every round that has room, since the fault may pass.

**Test.** `RepairAroundFaultsTest.filesThatNoHolderCanReadHoldUpNoOthers`, whose two cases fail without the fix. The scripted workers of that class can now also fail for single files; its other cases are as before.

**Cost.** Protocol: `FindRepairs.unreadable`, in version 5. Until an upgrade is finalized, and beyond 100,000 such files, they can still fill the list.
