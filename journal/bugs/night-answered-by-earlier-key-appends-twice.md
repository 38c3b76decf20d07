# A job that its key had answered appended again

**Found by.** A model that tested nights.

**How it showed.** Another night had run it under its `job_key`. This night missed a change of its input, and `--rerun` appended its rows a second time.

**Cause.** The step was recorded as done without reads or writes, so nothing was put back.

**Fix.** `RepeatGuard` never lets such a step run again. If it has inputs, it is stale, since nothing tells whether they have changed.

**Test.** `NightIdentityTest.aJobThatItsKeyHasAnsweredIsNeverRunAgain`

**Cost.** To finish such a night in a second run takes `--ignore-changes`.
