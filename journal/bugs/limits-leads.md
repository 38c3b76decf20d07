# Leads on limits

All were confirmed.

| Lead | Outcome |
|---|---|
| One user can fill the cluster's limits on grants and on definitions | [Fixed](limits-grants-and-definitions.md) |
| The list of grants is one message | [Fixed](limits-grants-on-long-names.md) |
| The list of overgrown tables is one message | [Fixed](limits-large-answer-kills-catalog.md) |
| Open transactions can take the reserve of the catalog | [Fixed](limits-open-transactions-take-reserve.md) |
| Views that double 26 deep take 17 s to be refused | [Fixed](limits-planning-has-no-bound.md); it takes about a second |
| A statement that kills a coordinator before it is recorded can kill the next | [Fixed for jobs with a key](limits-unrecorded-poison-job.md) |

Read from the code, and not yet tried:
- A long query that holds the permit for large reads of system tables makes other large reads fail after a minute. Small ones, and so `pg_cancel_backend`, still work.
- The generator of second layouts holds the summaries of all of them at once, outside the sessions' pool.
