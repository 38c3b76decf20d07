# The watchdog of carriers could end a worker whose heap was full for a moment

**Scripts.** None. [The fix for frozen nodes](job-node-freezes-without-carriers.md) caused it. It was found by reading, and shown in a JVM of its own, not on a cluster.

**Found by.** [A hunt in storage](storage-hunt.md).

**How it showed.** With a heap that was full for some seconds, an OutOfMemoryError ended the watchdog's thread. A worker exits when an Error ends any of its threads, where only the task that filled the heap should fail.

**Cause.** The watchdog starts a virtual thread every second, and caught nothing.

**Fix.** It skips a round for which there is no memory, as `PeriodicTask` does.

**Test.** `CarrierThreadWatchdogTest.aHeapThatIsFullForAWhileDoesNotEndAWorker`, which fails without the fix.
