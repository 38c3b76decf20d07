# A keyed COMPACT got a definite error after its key had been committed

**Scripts.** None. `scripts/simulate 100000 10000` at be4e31f9 failed for several seeds, such as 103784, with "a key had two outcomes".

**Found by.** [A long run](../long-runs.md) of the simulation.

**How it showed.** One sending was cancelled by `statement_timeout` with 57014, and another succeeded.

**Cause.** Once the COMPACT's own job has succeeded, `DeletedRowEraser` reads the table and may run further jobs, also in a repeat. Their errors were taken for the outcome of the key's job.
This was first blamed on [the simulation's client](test-simulated-client-skips-settling.md).

**Fix.** Under a key, such an error is 40003, and says that the job has been committed and that deleted rows may be left. Sent again under the key, the statement goes on erasing.

**Test.** `KeyOutcomesTest.aCompactionGetsNoDefiniteErrorOnceItsKeyIsCommitted`, and the simulation.
