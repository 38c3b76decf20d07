# ON CONFLICT over a chain of shared subplans was planned for ever

**Scripts.** `limits-on-conflict-plans-for-ever`

**Found by.** A model that tested limits and overload.

**How it showed.** An INSERT of 40 chained self-joins heeded no timeout.

**Cause.** `RowIdentityPlanner` followed every path, and each self-join doubled the columns that identify a row.

**Fix.** It uses `PlanWalk`. A shared subplan gets its identity once, of at most eight columns and a digest of the rest.

**Test.** `SharedSubplanChainsTest`.
