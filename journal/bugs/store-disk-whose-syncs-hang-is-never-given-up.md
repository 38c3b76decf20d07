# A disk whose syncs hung was never given up

**Found by** a model that tested half-broken disks.

**How it showed.** Its worker stayed `quick` and went on putting half of all new files on it, and jobs waited for them.

**Cause.** The check asked only what the kernel answers from memory, and tried a sync only after an error. The hung syncs also kept all the places of `ReplicaReceiver`.

**Fix.** The check tries a sync if one has been under way since the last check and none has ended. A disk is given up after a minute without any, so one that is only slow stays. Within three seconds it is
[slow](../slow-disks.md), and gets hardly any new files. Whoever waits for a sync is released when its disk is given up.

**Test.** `HungDiskTest`.

**Cost.** On a worker with several disks, each sync changes threads once more.
