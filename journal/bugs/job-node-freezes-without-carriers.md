# A node could freeze for good while it loaded a class

**Scripts.** None. It probably explains [seed 306](../promise-check.md#the-worker-that-froze-in-seed-306), but that run took no stacks, so this is not proved.

**Found by.** [The promise check](../promise-check.md) met a frozen worker with seed 306. Who reproduced this deadlock is not recorded.

**How it showed.** A worker of two cores fell silent a second after its start, while it ran much of its code for the first time. A small program freezes JDK 25.0.3 in the same way, every time.

**Cause.** A thread that loads or initializes a class waits for a monitor, which is passed to a virtual thread first. That one needs a carrier. Virtual threads that wait for a class keep theirs, so
as many of them as there are cores are enough. Neither the class nor the lock need be ours. Calls and `/health` run on virtual threads, and the heartbeat stops if it needs the same class or lock.
No two locks of the worker's start were seen to be taken in both orders.

**Fix.** `CarrierThreadWatchdog`, in every node, doubles the carriers when a new virtual thread has not run for three seconds, and takes them back afterwards.

**Test.** `CarrierThreadWatchdogTest` sets the deadlock up in a JVM of its own.

**Cost.** One thread in each node. A node whose virtual threads queue for three seconds runs more of them at once than it has cores, for a while.
