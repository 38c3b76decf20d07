# Stored joins

**In short.** A second layout can hold an inner equi-join of two tables. It is read only while both tables have exactly the versions that it was built
from. With 60% more disk, the freight night's steady exchanges fall from 26% of commit 9615486's to 14%.

## The problem
Over half of what layouts of single tables left were [results of co-located joins](second-layout-search.md#what-remains-on-the-freight-night-and-whether-stored-joins-pay),
which were exchanged again for the next join or aggregate. A budget of 60% was only half used. [docs/sql.md](../docs/sql.md#stored-joins) has the statement.

## When it may be read
These options were reasoned, and only the last was built.

| Option | Why not, or why |
|---|---|
| Maintain it in every write | A write would move more than its naive plan, and would wait for the other table's writers. |
| Read it with a remainder, as for one table | The remainder is new rows joined with all of the other table, for each side. That scans both tables, and needs new proofs in the checker. DELETE and UPDATE would still end it. |
| **Only at the layout and data versions of both tables that the build pinned** | Begin already verifies those. Every present and future kind of write invalidates it, without knowing that it exists. |

The price is in the evidence: it starts afresh with each change. The four freight joins were built after about 6 to 19 rounds. So a night of 225 rounds between two loads
gets them, and a day with one load and one round does not. A remainder would help only the second case, and was not measured.

## How a plan names it
| Option | Why not, or why |
|---|---|
| A `TablePart` of the owning table, as for other layouts | The fields would not be the table's. Any code that looks a field up in `Scan.table` would get another one, without an error. |
| **An ordinary scan of a table of its own**, which `TableLookup.get` derives | Estimates, pruning, task planning and workers need no change. SQL cannot name it. |

The memo offers the scan for a pair of relations in a join graph, while the join order is being chosen. If it wins, it becomes part of the logical plan, and the plan is searched
once more as written. That second search knows only the stored table's facts, so the checker need not derive the join's unique keys.

**The byte bound.** The naive planner makes the same choice, and then puts the join back. The two plans differ only in that join, whose inputs the naive one exchanges.

**The checker** does two things. It reduces the read and the join to their tables, keys, conditions and output, which must be equal. And it lists both data versions for Begin.

**Conditions that can fail.** A filter on one table sees only rows of that table, as before. A condition on both stays in a Filter above the scan, so that it is still guarded.

## Finding the demand
The executed plan is not enough. The optimizer puts an aggregate or a semi join below a join to make the exchange above it smaller, and such a plan no longer
looks like a join of two scans. So the keys come from the plan, and the query as written says whether the two tables are joined directly, and which columns it needs.
The two tables are then treated as one wide table, so the merging of demands, the size estimate, the chooser and the advisor are those of single tables.

## Figures
`./stowage bench nights --seed 411 --distinct-rounds 5 --jobs 1200`, shortly before fefafffe, at scale 1 on 8 workers of a busy machine, so without times. Every answer
was checked. Commit 9615486 ran the same jobs with 99.1 MB of exchanges and 1.71 million sorted rows a round, and the shares are of those.

| Budget | Night | Exchanges, MB | Builds, MB | Both | Sorted rows | Extra disk |
|---|---|---|---|---|---|---|
| 30% | First | 953.4 | 210.6 | 39.1% | 101% | 29.3% |
| 30% | Second | 718.2 | 0 | 24.2% | 58.5% | 29.3% |
| 30% | 9,000 jobs, by arithmetic (targets 30% and 65%) | | | 26.2% | 64% | |
| 60% | First | 827.3 | 392.5 | 41.0% | 120% | 57.7% |
| 60% | Second | 410.1 | 0 | 13.8% | 58.5% | 57.7% |
| 60% | 9,000 jobs, by arithmetic (target 17%) | | | **17.4%** | 67% | |

So a first night with 60% misses its target by a little. Of its 17.4 points, 1.8 are builds and 1.9 are exchanges that were paid while the evidence grew.
That arithmetic proved too hopeful: [a full night with a new seed](earlier-runs-on-one-machine.md#a-night-of-9000-jobs) gave 20.4%, and 28.6% at the default budget.

The system chose the same four joins that had been emulated by hand: `invoices` with `shipments` (8 MB), `parcels` with `shipments` (20 MB), `legs` with `shipments` (32 MB) and `legs` with `parcels` (60 MB).
What still moves in a round, in MB:

| Job | MB | Why no layout helps |
|---|---|---|
| `longest_waits` | 3.7 | It exchanges the result of a window. |
| `handovers`, `delivery_manifests`, `service_levels`, `transit_bands`, `new_markets` | 7.3 | They read outputs that are new in every round. |
| All others | 2.7 | |

## Wrong guesses
- **The budget is steady.** It is a share of all tables, and a round's outputs raise it until they are dropped. In the first run, a layout of 11 MB was built at such a peak. A moment
  later a join of 32 MB was dropped to get under the budget, and a wider one was built and dropped too. That cost 97 MB of builds, and left the second night at 17.4% in place of 13.8%.
  A build must now fit the lowest budget of the last 500 to 1,000 jobs.

## Why TPC-H sorts more
TPC-H's sorted rows had risen to about 250% of 9615486's. Its queries sort only 0.1 million rows a round, so small things show. In two nights of 330 jobs:

- The build of `orders` by customer sorts 1.5 million rows once, which is as much as 15 rounds.
- With that layout, query 7 takes another join order, which repartitions and sorts 121,000 rows. It then moves 387 KB where it had moved 163 KB, so the search misjudged it. That was not corrected.
- Thirteen rounds later, the system stored the join of `customer` and `orders`. Query 7 then sorted 4 rows and moved 16 KB.

## What is left
- Joins of three tables, outer joins, and joins of a table with itself are not stored. The query's keys must be exactly the stored ones.
- A hot key other than NULL cannot be omitted, so no stored join is proposed on one that the statistics show. One that they do not show is found only after the build.
- The size of a many-to-many join is estimated from distinct counts and heavy values, and no limit stops a build that turns out far larger. It is dropped afterwards.
- A stale stored join that a user added keeps its files until it is refreshed or dropped, or a COMPACT empties it, even after its partner has been dropped.
- The advisor's prediction for a stored join was compared with a measurement only in `StoredJoinTest`, where it is within 10%. [Its other predictions](choosing-layouts.md#the-advisor) were on the freight night.
- `bench faults` builds no stored join.
