# A night purged a table before an earlier statement had read its history

**Scripts.** `night-as-of-reader-runs-out-of-order`

**Found by.** A model that tested nights.

**How it showed.** The rows that were to be saved were gone for good.

**Cause.** The name of a past version equals no name that a job changes.

**Fix.** Such a job is ordered as a reader of the table, under every name that the night gives it.

**Test.** `JobDependencyGraphTest.anInputThatIsNotNamedPlainlyOrdersJobsToo`
