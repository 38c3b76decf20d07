# A file that no holder could read kept the surplus copies of others from being removed

**Scripts.** None. It is a sibling of [`replica-unreadable-file-stops-repair`](replica-unreadable-file-stops-repair.md), and was shown with a real catalog and scripted workers.

**Found by.** [A hunt in storage](storage-hunt.md), by reading. [A review](storage-last-review.md) reproduced it.

**How it showed.** Two files had four copies each. No holder could read the first, of 100 MB, and the second kept its fourth copy for good. So did one behind 2,500 small files. A drain waits for such copies to go.

**Cause.** The unreadable file was verified first in every round, and used up what its holders may read. Only copying told the repairer of such files.

**Fix.** `SurplusReplicaRemover` reports them too, and is given them last.

**Test.** `RepairAroundFaultsTest.filesThatNoHolderCanReadHoldUpNoRemovalOfSurplus`, whose two cases fail without the fix.
