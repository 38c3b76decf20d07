# A cancel started a thread for each waiting task

**Found by.** A model that tested the limits of statements.

**How it showed.** Where an account may have 2,048 threads, cancelling one long query ended every worker.

**Cause.** Each task that had not begun was handed to an unbounded pool, only to complete its future.

**Fix.** One thread ends all the tasks that one decision drops.

**Test.** `TaskSchedulerTest.thousandsOfCancelledTasksEndOnAFewThreads`
