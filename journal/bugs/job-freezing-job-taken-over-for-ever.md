# A job that only froze its coordinators was taken over without end

**Scripts.** None. It was a lead of [a review](storage-later-review.md).

**Found by.** [A review of the later fixes to storage and limits](storage-later-review.md), as a lead.

**How it showed.** In a test of the catalog, a job's coordinator was declared dead and returned a hundred times, and the job never became a suspect.

**Cause.** [Every death was taken back](job-false-coordinator-deaths-fail-job.md) when the same process registered again. A job that stalls a coordinator, for example by nearly filling
its heap, and lets go when it is taken away, would go from one to the next for ever.

**Fix.** Ten deaths are taken back for each job. Later ones count, so the job is isolated, and fails after the fourteenth at the earliest.

**Test.** `WrongCoordinatorDeathTest.aJobUnderWhichCoordinatorsKeepFreezingBecomesASuspect`.

**Cost.** An innocent job fails with 58000 if its coordinators are wrongly declared dead fourteen times while it runs. Format: `JobCrashHistory.deaths_taken_back`, in version 5.
