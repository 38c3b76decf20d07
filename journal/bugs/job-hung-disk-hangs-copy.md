# A COPY never ended if the disk under one of its chunks hung

**Scripts.** None; the review of the fixes found it.

**Found by.** [A review of the fixes to jobs](job-review.md).

**How it showed.** With every fsync of one worker of four blocked, a COPY of 20 MB was still running after 200 s. Ten other writes had gone round that worker.

**Cause.** The task was seen to hang, but its chunk has one holder, so it could not be run elsewhere.

**Fix.** The attempt ends, and the worker is listed at once as one to leave out. The next attempt deals the chunks to the others.

**Test.** `TaskRecoveryTest.aTaskThatHangsOnTheOnlyCopyOfItsAttemptsOwnInputEndsTheAttempt`.

**Cost.** A COPY with a task that is blocked for a minute for another reason starts again too.
