# A query that was sent again under its key got an error and no rows

**Scripts.** `outcome-keyed-query-has-no-rows`

**Found by.** [The audit of the weaker promises](../weaker-promises.md).

**How it showed.** [The audit of the weaker promises](../weaker-promises.md) tried what is left of W7. The repeat gets 0A000, "results are not kept".

**Cause.** A result lives on the workers only until its client has read it or left.

**Fix.** None. Three ways were weighed, and none was built.
- Running the query again gives the rows of another moment, and runs a keyed job twice.
- Doing so only while its inputs are unchanged fails the script's case, and is still wrong for `random()`, `now()`, LIMIT without an order, and external files.
- Keeping the rows means writing every keyed query's result to two machines before its first row is sent, and storing, repairing and charging it for 24 hours. That is a new feature, which a keyed `CREATE TABLE ... AS` already is.

**Attempt.** [A review](outcome-last-review.md) tried the third way on a cluster, from the client's side, with the means that exist: store the result as a table, and read that. It gave the same rows in the same order for plain queries.
It failed queries that work today: with two columns of one name (42701) or an INTERVAL (0A000), in a read-only session (25006), and for a user without room to store the result (53400).
The first three need more code, but the last has no cure, since a result may be larger than all the room that its user has. Nothing was built into the server.
Keeping only short results with the key would need a new stored format, and would leave rows in the catalog's log and snapshots, where `COMPACT` cannot erase them.

**Why no fix is possible** that is safe for every query. After the first sending has been read, a repeat's rows must be either computed again or kept.
- Computing them again runs a keyed job twice, against P23. The rows are the first ones only if the inputs' versions are kept for 24 hours, which COMPACT must be able to erase, and never for `random()` or a file outside the cluster.
- Keeping them takes room that nothing bounds. A result is temporary data, which is freed when it has been read, so a user can read any number of results that each nearly fill the disks. To keep two such results for a day,
  the second query must be refused, or the first result be dropped. The one fails queries that work today, whether or not they are ever repeated, and the other is this bug.

So keeping can only shrink the bug, to large results. That is a cache of results, with copies on two machines, rights and erasure: a new feature, which was not built.
A query that is cut off by the death of its coordinator is not affected, since its key is free again.

The error is clear, and never passes for an empty result. That was checked for SELECT, an empty SELECT, `COPY TO STDOUT`, EXECUTE, a held cursor, a message of two queries and the job API.

**Test.** The script, which is expected to fail.

**Closed since** by [claiming keys](../key-claims.md). The catalog now keeps up to 1 MB of rows with a key. The test is `KeptRepliesTest.aRepeatedQueryGetsItsFirstRowsWithOrWithoutBegin`.
