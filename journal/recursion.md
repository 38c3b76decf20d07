# WITH RECURSIVE

## The problem
A job's plan is a finite graph of stages, which the checker proves and the byte bound prices. A recursion has as many rounds as its data says.

| Option | Verdict |
|---|---|
| Loop within one task | All rows on one core. Not built. |
| Add each round to the job's plan | Re-planning and checking read the whole plan, so a round would cost as much as all before it. Calendars of thousands of rounds are common. Not built. |
| **A plan of its own for each round** | Chosen. Finished outputs are leaves that have a size and a distribution, but no history. |

The rounds share the job's dispatcher and byte budget, so a lost output is recomputed from the rounds before it, and each round has its naive twin.
A round of one row took 1.8 ms in one process over 10,000 rounds, and 8 ms on a local cluster of two workers over 1,000, both on a heavily loaded machine.

## What went wrong
- The optimizer claims no distribution for a UNION ALL unless a reader asks for one. So the union of all rounds lost their partitioning, and a walk of 50,000 rows that should move nothing moved 250,000 bytes.
  That union is now built with the rounds' common distribution, and only checked.
- For UNION, the rows so far were such a union too, and were exchanged again in every round: 1,650,000 bytes. They are now the output of an aggregate in the round's own plan, which settles on one partitioning. Both walks move no byte.

## Left
- With UNION, every round reads all rows so far twice, though in place. A table that the step joins is read in every round.
- EXPLAIN shows the recursive term as it would run on rows of no layout, and without measurements.
- `sql.interpreter` still answers queries of the catalogs. Without it, the binder would need the OID types and the functions that look objects up, and the coordinator an executor that needs no worker.
