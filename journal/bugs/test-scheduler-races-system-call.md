# A test of the task scheduler raced its own task

**Found by.** A model that ran the tests on a busy machine.

**How it showed.** `TaskSchedulerTest.aTaskThatWaitsInASystemCallLosesItsCore` now and then found no stall.

**Cause.** The task can lose its core before it reaches the call. It then still computes between the test's two looks, and is rightly not stalled.

**Fix.** The test waits until the task's thread is in the native read, and then demands the stall at the second look, as before. A first fix asked again until the stall showed. That was looser, and was not kept.
