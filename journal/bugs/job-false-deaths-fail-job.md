# Wrong declarations of death failed an innocent job

**Scripts.** `job-false-deaths-fail-job`

**Found by.** The review before the fixes began.

**How it showed.** Four workers were paused in turn under one task, and came back. The job failed with 58000.

**Cause.** Nothing took a death back when the same process registered again.

**Fix.** A heartbeat names its process by a random number. When a chain of deaths grows, those whose process has registered again are left out. The latest death
still counts when it is seen, so two workers that are away at once can make a job a suspect.

**Test.** `PoisonJobDetectorTest`.

**Cost.** Protocol: `WorkerActivity.process`, in version 5. Without it a death counts as before.
