# The simulation wanted the rows of a query whose table was erased

**Found by.** A run of 150 seeds of the general simulation.

**How it showed.** One seed ended with "a job failed without an excuse". In its trace a COMPACT of the table came between a keyed query and its repeat, which got 0A000.

**Cause.** [The manual](../../docs/job-keys.md) promises just that error after an erasure, so the check was wrong.

**Fix.** The simulated client accepts that one error, and only if a COMPACT of the table was under way or began since the query was first sent.

**Test.** `SimulationTest`
