# The audit

**Problem.** A user who added `system.users` to a query read any granted table without a trace in `system.jobs`. The kept rows of a job key left none either,
and the job history holds five hours at the target's rate.

**Invariant.** No row leaves without a right and a record. Every id from 1 up is in exactly one place: the catalog, or the stored table.
`AuditTest` tries each way to rows, and reads the audit while its rows move before, between and after the reader's pages.

## Who writes a record
| Option | Further commands for a job | Why not |
|---|---|---|
| The coordinator, before it sends rows | 1 | A round trip to the leader's log, and each new way to rows must remember it |
| Copy the job history before it is dropped | 0 | It has only the last attempt, no repeat of kept rows, no views, and no rights once a text is cut |
| **The state machine, in the commands that hand out rows** | 0 | Chosen. No task can read a file before Begin has pinned it. |

Two reads had no command. A query of system tables and external files now has an unlisted job, as one with stored tables had, and so has a query of the audit.

A change of rights is described from its command. With the text alone, a comment of 4,096 spaces would hide what was granted.

## Where the records are
At 100,000 jobs an hour of four rows each, 400 days are 3.8 billion rows. These numbers are calculated, at 100 bytes a job after compression.

| Option | Catalog's snapshot | A query of a month | Why not |
|---|---|---|---|
| In the heap, as the job history | 96 GB | | Does not fit |
| Paged, as the record of nights | 96 GB, written whole each time | Fails at the 32 MB of a system table | A cap of 1 GB would be four days, and a flood of reads would push out the evidence |
| **The newest 4 MB in the catalog, the rest in a table** | About 1 MB | An ordinary scan, pruned by day | Chosen |

The table has the name of the system table, so that rights, views and Begin treat it as any other. It is made only when the first rows are due: an eager one would have made every new cluster "used" for a restore.

The commit of an append removes its rows from the catalog, in the same command. It checks that their least id, greatest id and number are those of the oldest blocks, so a job that two coordinators send is published once.

A reader needs no common snapshot of both parts. It reads the catalog's rows from the newest down, and takes from the table only ids below the last that it saw. Begin comes later, so nothing is missed.

Expiry goes by the catalog's agreed time, since one coordinator with a wrong clock could otherwise drop every day.

## Checks
`scripts/teams-check/audit.py 240` killed 12 coordinators and members of the catalog under six readers. All 5,992 reads that gave rows were in the audit, each of 248 listings had every row once
while 5,989 rows moved to the workers, and a restored cluster had the audit.

## What is left
- Refused statements and logins are only in `system.jobs` and the coordinators' logs.
- The audit has no figures, so costs outlast the job history only if they are copied.
- A query that is being planned when the table is first made fails with 40001.
