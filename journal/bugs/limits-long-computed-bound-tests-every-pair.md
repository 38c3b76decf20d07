# A join on long computed texts tested every pair

**Scripts.** `limits-long-computed-bound-tests-every-pair`

**Found by.** A model that tested plans and limits.

**How it showed.** With bounds of 384 bytes, a join of 60,000 rows took minutes.

**Cause.** Computed bounds have 256 bytes of memory for each row, and the search was given up if they needed more.

**Fix.** The search then goes by prefixes that fit, and includes the ends of its intervals. Probe rows with long values are taken fewer at a time. Pairs that agree in the whole prefix are still all tested.

**Test.** `AdaptiveExecutionTest.aJoinSearchesComputedBoundsThatAreTooLongToKeep`.
