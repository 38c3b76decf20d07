# A snapshot's reader was denied a table that she may read

**Found by.** A model that tested the core.

**How it showed.** After her grant had been given anew, a REPEATABLE READ query failed with 42501, and by a race with 42P01.

**Cause.** The errors of reading the old version were passed on.

**Fix.** They become 40001.

**Test.** `RepeatableReadTest.aVersionThatEndedBeforeTheReadersGrantIsAConflictAndNoDenial`
