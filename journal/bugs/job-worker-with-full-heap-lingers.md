# A worker with a full heap neither worked nor ended

**Scripts.** `job-worker-with-full-heap-lingers`

**Found by.** [The promise check](../promise-check.md), with seed 607.

**How it showed.** In [the promise check's seed 607](../promise-check.md#the-upgrade-in-seed-607), coordinators of 9b87dbd5 filled the heap of an upgraded worker. It collected garbage for two minutes, until the check gave up on it.
Four workers had done the same in seed 401, but only what had filled their heaps was fixed. In the script, eight threads keep the heap full. With one such thread, the worker did end.

**Cause.** A worker ends only if an Error ends one of its threads. Most threads catch it, and `WorkerNodeRunner.uncaught` logs before it halts. In seed 607 it was still logging, which needs memory.

**Fix.** `FullHeapWatchdog`, in every node, allocates nothing and halts the node after 24 s in which all of this held in every round of 2 s: collections took 80% of the time, less than a tenth of the heap was allocated,
and the heap was never seen below 85%. No round counts for more than 8 s, so a pause of the process is not enough. The JVM's own limit on collecting only throws one more OutOfMemoryError, and the serial collector has none.
A first form read the heap's use in the deciding thread. That takes the heap's lock, which is not fair: the thread waited for up to a minute, and the script failed. So a second thread reads it, and can only veto.
Under G1, which coordinators and catalog members use, the halt itself can wait while the collections go on. With their flags, JVMs that were filled in this way ended after 13 and 40 s, at their first OutOfMemoryError.

**Test.** `FullHeapWatchdogTest` fills a JVM of its own with each of the workers' two collectors, and checks the decision on given figures. The script stays, since only it shows that a real node starts the watchdog.
Under load the worker ended after 44 s of its 60, with more than two runnable threads for each core, and after 41 s on four cores that it shared with four busy loops besides. The unit tests have three minutes for 2.4 s.

**It failed once more,** in a fresh clone of cbe1aa43 on an idle machine: the worker was still there after 60 s. Twenty runs with every round logged did not repeat that, so the cause is not proved.
They ended after 33 to 45 s, of which 12 went to filling the heap and 24 to the count, and rounds lasted up to 6 s. So a single odd round after the 36th second, or even the 21st in a slow run, was enough to pass the limit, because it set the count to zero.
Now an odd round takes back only its own time, and a round with over 98% of collecting and under 2% of the heap allocated counts twice. Three rounds are still the least, so one long collection or a pause of the process ends no node. The script is unchanged.

**Cost.** Two threads in each node. A worker that might have got an OutOfMemoryError after minutes of collecting, and lost only a task, now exits. A node that is kept from running by nothing but `System.gc()` for 24 s may exit too.
