# A MERGE on a REAL key overwrote -0 with 0

**Scripts.** `job-merge-real-zero`

**Found by.** The review before the fixes began.

**How it showed.** A column that the statement did not assign changed.

**Cause.** `TargetKeyEqualities` took equal REALs for identical.

**Fix.** It excludes both floating-point types.

**Test.** `SmallQueriesTest.aMergeKeepsANegativeZeroInARealKey`.
