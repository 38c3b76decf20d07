# A query that was sent again under its key got an error and no rows

**Scripts.** `outcome-keyed-query-has-no-rows`

**How it showed.** [The audit of the weaker promises](../weaker-promises.md) tried what is left of W7. The repeat gets 0A000, "results are not kept".

**Cause.** A result lives on the workers only until its client has read it or left.

**Fix.** None. Three ways were weighed, and none was built.
- Running the query again gives the rows of another moment, and runs a keyed job twice.
- Doing so only while its inputs are unchanged fails the script's case, and is still wrong for `random()`, `now()`, LIMIT without an order, and external files.
- Keeping the rows means writing every keyed query's result to two machines before its first row is sent, and storing, repairing and charging it for 24 hours. That is a new feature, which a keyed `CREATE TABLE ... AS` already is.

The error is clear, and gives no wrong rows.

**Test.** The script, which is expected to fail.
