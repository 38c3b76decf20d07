# A worker with a full heap neither worked nor ended

**Scripts.** `job-worker-with-full-heap-lingers`

**How it showed.** In [the promise check's seed 607](../promise-check.md#the-upgrade-in-seed-607), coordinators of 9b87dbd5 filled the heap of an upgraded worker. It collected garbage for two minutes, until the check gave up on it.
Four workers had done the same in seed 401, but only what had filled their heaps was fixed. In the script, eight threads keep the heap full. With one such thread, the worker did end.

**Cause.** A worker ends only if an Error ends one of its threads. Most threads catch it, and `WorkerNodeRunner.uncaught` logs before it halts. In seed 607 it was still logging, which needs memory.

**Fix.** None yet.

**Test.** The script, which is expected to fail.
