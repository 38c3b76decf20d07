# A thousand calls of random() were planned for minutes

**Scripts.** `limits-many-random-columns-plan-for-minutes`

**Found by.** A model that tested limits and overload.

**How it showed.** The statement heeded no timeout.

**Cause.** The placeholder for a call's row looked like a column that was still to be computed, so each call got a projection of its own, and each of those rebuilt all below it.

**Fix.** The calls share one projection, and `RowIdentityPlanner` checks for a cancellation.

**Test.** `SharedSubplanChainsTest`.
