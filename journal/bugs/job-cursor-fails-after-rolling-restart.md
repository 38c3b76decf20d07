# An open cursor failed after the workers had restarted one at a time

**Scripts.** `job-cursor-fails-after-rolling-restart`

**Found by.** A model that tested running jobs under faults.

**How it showed.** After three workers had restarted in turn, FETCH failed, although all were up and no file was lost.

**Cause.** An attempt gave a worker up for good. A job that is still running gets a new attempt, but a result that is being read has none.

**Fix.** The attempt remembers which incarnation it gave up. Before it computes a part of a result again, it takes back the workers that have restarted since, and counts their outputs as lost.
A missing output gets its worker given up only if that incarnation made it. Attempts that write are unchanged, since the catalog does not count a newer incarnation's copies.

**Test.** `LostResultTest.workersThatHaveRestartedComputeTheRest`
