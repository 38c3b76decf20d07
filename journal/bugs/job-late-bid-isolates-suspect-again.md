# A late message kept every suspect job waiting for an idle cursor

**Found by.** Seed 20559 of `HousekeepingScenario`.

**How it showed.** A job that had lost two coordinators never ran again.

**Cause.** A query had [ended its isolation](job-idle-suspect-keeps-others-waiting.md) and had only its rows left to send. The network then delivered an earlier bid of it again, and nobody ended that isolation.

**Fix.** A bid names the attempt that is to follow, and does nothing once that has begun.

**Test.** `PoisonJobsTest.aLateCopyOfItsBidDoesNotIsolateItAgain`.
