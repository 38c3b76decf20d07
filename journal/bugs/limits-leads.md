# Leads on limits

All were confirmed.

| Lead | Outcome |
|---|---|
| One user can fill the cluster's limits on grants and on definitions | [Fixed](limits-grants-and-definitions.md) |
| The list of grants is one message | [Fixed](limits-grants-on-long-names.md) |
| Views that double 26 deep take 17 s to be refused | [Fixed](limits-planning-has-no-bound.md); it takes about a second |
| A statement that kills a coordinator before it is recorded can kill the next | [Fixed for jobs with a key](limits-unrecorded-poison-job.md) |

Read from the code, and not yet tried:
- The list of overgrown tables is one message, which many very long bounds could make too large.
- A long query that holds the permit for large reads of system tables makes other large reads fail after a minute. Small ones, and so `pg_cancel_backend`, still work.
- A transaction's copy for an INSERT draws on the catalog's reserve. While many such copies of large tables are open, other users' tables cannot grow.
- The generator of second layouts holds the summaries of all of them at once, outside the sessions' pool.
