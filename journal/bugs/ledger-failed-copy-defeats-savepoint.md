# A failed COPY with a ledger could not be undone by ROLLBACK TO

**Found by.** A model that tested the feeds.

**How it showed.** After a bad file, ROLLBACK TO was refused for a write that had succeeded.

**Cause.** The ledger was created and written before the rows were loaded.

**Fix.** The rows are loaded first.

**Cost.** A loader that has lost a race, or may not write the ledger, finds out only after it has read the rows.

**Test.** `LedgerLoadTest`.
