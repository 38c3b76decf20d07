# What an independent review of the later fixes tried and found

**Attacked on a real cluster,** without faults. Keyed EXECUTEs; messages around DROP USER; overtaken sendings with staging tables; temporary views under ten kinds of replacement and DROP;
filters and limits on `system.jobs` after a rollback; and resumed nights: every kind of statement that may do nothing, corrections by SET, repeated statements, and 9,000 jobs (24 s, and 16 s when run again).

**Only read.** Late keys within a batch, `RecordFailure`, RESET ALL, the names and types that a key keeps, the conflict of a DROP across an upgrade, and nights that run at once or around the 24th hour.
The earlier tests were not run against the old code.

**Found and fixed.** [A COMPACT with two outcomes](outcome-compact-fails-after-its-key.md), [a dropped EXECUTE](outcome-execute-ignores-settings.md), [a replaced user](outcome-replaced-user-gets-no-schema.md),
[a view that counts rows](outcome-view-reads-namesake.md), [several staging tables](outcome-overtaken-sending-told-unknown.md), [an HTTP refusal](outcome-api-refusal-hides-outcome.md) and [a path in capitals](outcome-search-path-not-folded.md).
In resumed nights: [a new table](command-run-new-table-before-done-insert.md), [a transaction that only reads](command-run-repeats-reading-transaction.md) and [output in doubt](command-run-repeats-output-in-doubt.md).

**Left open then, and fixed since.** [A replaced user who is named again](outcome-drop-user-splits-message.md), and [an overtaken sending that keeps a temporary table](outcome-overtaken-sending-told-unknown.md).
For the first, granting to the old user and replaying the grant after COMMIT was considered. It gives the old user the right for a moment, and misses a table that the message then renames.

**No bug.** A key that no job has taken outlasts an empty transaction. So does any SET in PostgreSQL, and a driver without autocommit sends `BEGIN; SET job_key; COMMIT` by itself. Dropping the key there would leave the next job
without one. `KeyOutcomesTest.aKeyThatIsCommittedWithoutAJobNamesTheNextJob` holds that.

**[The late key](outcome-late-key.md).** The argument holds: two clients have sent the same bytes and need different answers. The two ways around it each break another promise.
40003 for every transaction that begins as a committed one did takes PostgreSQL's error from those that have no key, and refusing a late key takes back that a key may be set anywhere.

**Changed tests.** All are as strict as before.
- `aJobThatOnlyAddsRowsNeedsItsEarlierReadersToo` asserts the opposite of its predecessor, which asserted the bug. `aJobIsNotCalledDoneUnderAnotherSearchPath` keeps both cases and adds two.
- The case that left the script `outcome-drop-user-splits-message` is in `TransactionsTest`, with the same check. `simulation-key-forgotten.patch` changes only a line of context.
- The simulation's shims fix orders that Java leaves open, and no check. They do change each seed's course, so a seed that passes after them shows nothing about one that failed before.
- Settling the simulated client's errors is right, but [was not the cure](test-simulated-client-skips-settling.md) for the seeds that had failed.
- The benchmark's first login is setup: it is tried again only after a timeout, and no limit of a measured job changed. Its cause was only read from the code.
