# Coordinators that were wrongly declared dead failed an innocent job

**Scripts.** None. It is the sibling of `job-false-deaths-fail-job` for coordinators.

**Found by.** [A second review of the fixes to storage](storage-second-review.md).

**How it showed.** Two coordinators were paused in turn under one long write, four times in all, and came back each time. The job failed with 58000.

**Cause.** The catalog counted every takeover as a death.

**Fix.** A coordinator's token names its process. When the same process registers again, the catalog takes its death back from the jobs that it had. As with workers, two coordinators that are away
at once can still make a job a suspect, which costs time.

**Test.** `WrongCoordinatorDeathTest`. It uses the new form of tokens, so it was not run without the fix.

**Cost.** Format: `JobCrashHistory.last_lost_owner`, in version 5. Before it, and for a token of the old form, every takeover counts.
