# Explaining a chain of shared subplans never ended

**Scripts.** `limits-ended-job-keeps-coordinator-busy`

**Found by.** A model that tested limits and overload.

**How it showed.** After 40 joins that each read the one before twice, the thread that stores plans was busy until a restart.

**Cause.** `PlanExplanation` followed all 2^40 paths. So did `ShuffleBudget`, `LayoutUsageRecorder` and `SecondLayoutCandidateFinder` in a chain of unions.

**Fix.** They use `PlanWalk`, which visits each node once and obeys the cancellation and the planning deadline. It also replaces the private caches of `PropertyOriginTracer` and `HiddenKeyFinder`.

**Test.** `SharedSubplanChainsTest`.
