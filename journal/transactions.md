# Transactions

## The problem
dbt builds a table under another name and swaps it in by two renames, and updates an incremental model by DELETE and then INSERT. It expects
each pair to be atomic. Here every statement was published by itself, so a failure in between left a table missing or short of rows.
Every kind of statement had to work in a transaction, including those that were being written at the same time.

## Options
All were reasoned, and only the last was built.

| Option | Why not, or why |
|---|---|
| Keep the changes on the coordinator, and send them all at COMMIT | The catalog would not know the files, so it would collect them, and repair would not copy them. A long transaction would lose its rows. |
| Lock tables, as PostgreSQL does | A client that forgets to commit would stop the night, and waiting needs deadlock detection in the state machine. |
| Rewrite table names to hidden ones in the SQL | The hidden names would show in plans, errors and system tables, and rights and comments would need their own treatment. |
| **Private copies in the catalog** | The first change to an object copies its metadata to a key in the transaction's workspace. Begin translates names to keys, so Commit, conflict detection, rights, repair and garbage collection work on a copy as on any table. |

The one new thing that the store had to learn is that a file can be live under two keys (`LiveFileIndex`). That also made RENAME a copy and a
drop, under which running jobs keep their pins, and temporary tables a workspace that is never committed.

## Decisions within it
- **Appends catch up lazily.** A copy that was only appended to or renamed is made again from the latest published version, when the
  transaction next reads it and at COMMIT. Doing that at every other writer's commit would cost the state machine the number of open
  transactions times the table's files (reasoned).
- **A workspace is opened by a command of its own**, which costs one more log entry. If the first write opened it, a coordinator that was
  declared dead and came back would go on in a fresh workspace, and COMMIT would publish the second half of a transaction.
  The catalog numbers workspaces, so a late duplicate of that command cannot reopen a closed one.
- **COMMIT is a job.** The job history already makes a command safe to send twice, and gives it a key.
- **A key never names a private write**, or a repeat would be told "done" for rows that were rolled back. Refusing keys in transactions would
  have broken every keyed job from psycopg2, which sends BEGIN by itself. Those were first published at once, which [cut their transactions in two](bugs/outcome-keyed-transaction-split.md). Now the key [names the whole transaction](../docs/job-keys.md).

## What went wrong
- At first a keyed transaction that failed before its COMMIT recorded nothing under its key. An earlier sending, still running on a paused
  coordinator, could then be published after the client had been told of the failure. This was found by reading the simulation's check of
  keys, not by a run. The failure is now recorded under the key.
- Making a message of several statements one transaction turned a test of concurrent writers, which had always succeeded, into 40001.
  A message that only writes is now run again. Between an explicit BEGIN and COMMIT the client must still do that itself.

## Tests
A third of the simulation's seeds, and every `bench faults`, have clients that write two tables through a temporary one, roll back, and swap a
table by renames, while a reader checks through a view that it never sees half a transaction.
The first 180 seeds found one fault: a session whose coordinator was declared dead just before CREATE TEMPORARY TABLE got an error that blamed the user.
It now gets 40001. The first `bench faults` tested nothing of this, because the new workload's view had the name of another workload's table.
The second (1,074 keyed jobs, 15 faults, a busy machine) kept every promise, but showed transactions that were cancelled when their client timed out, and
so used their keys up. An error that no client sees now leaves the key free.
