# A takeover restarted `statement_timeout`

**Found by.** A model that read the code.

**How it showed.** Each takeover gave a resumed write its whole time again.

**Cause.** That avoided comparing two machines' clocks.

**Fix.** The new owner asks the catalog for the job's age, which comes from the catalog's clock alone, and sets the timer for the rest.

**Test.** `JobFaultToleranceTest.aTakeoverDoesNotRestartTheTimeout`

**Cost.** One more command in the log for each resumed job that has a timeout.
