# Testing second layouts and compaction

**In short.** The fuzzer, the simulation and `bench faults` each change second layouts while other statements run, and count that those layouts were read.

## The problem
A second layout is another copy of a table's rows, so it can be stale, incomplete or differently ordered than it claims, and the answer is then
wrong without any error. And a test can pass without trying this at all, if the optimizer never chooses the layout.

## Options
- **Give the fuzzer's generated tables second layouts.** This is the smallest change. But it would change what every recorded seed means, and it skips the
  catalog, which decides when a layout lags or is emptied.
- **Add a kind of scenario that sends real statements** through a coordinator and a catalog. We chose this. The old seeds of `scripts/fuzz` mean what they did.

## What each test does
| Test | Between or beside the queries | What is checked |
|---|---|---|
| `scripts/fuzz-second-layouts` | Layouts are added, refreshed and dropped, tables and layouts compacted, rows inserted, partitions split, workers killed | Answers against DuckDB, each operator's claimed properties, and every file of every layout |
| `scripts/simulate`, in half of its seeds | Two more clients do the same at the same time as the others, and drop or replace a table, under all faults | Each batch is whole or absent in answers from layouts, no layout outlives its table, and the disks hold exactly the listed files |
| `./stowage bench faults` | One more client does so on real processes | Tallies that a layout serves, against the history of confirmed INSERTs |

Each test fails if its run read no layout, read none that lagged, or compacted nothing.

## The recorded runs
All ran on a busy machine, at 0947bef5 unless it says otherwise. None gave a wrong answer.

| Test | Size | Reads of a layout | Of which it lagged | Compactions of a table | Of a layout |
|---|---|---|---|---|---|
| Fuzzer, from seed 20000, shortly before 7beb8fca | 2,400 jobs | 1,872 | 555 | 147 | 168 |
| Simulation, seeds 1000 to 1899 | 17,099 published jobs | 1,816 | 675 | 610 | 54 |
| `bench faults --seed 3`, 26 faults | 5,801 jobs | 77 | 67 | 34 | 9 |

The fuzzer passed another 10,000 jobs from seed 2000. In the simulation, an INSERT was published during 108 of 1,750 builds, 40 of 274 refreshes and 51 compactions.
Another 143 builds and 82 compactions lost a race with a change to their table.

Three of the 900 seeds failed, for a reason that has nothing to do with layouts: lost messages made an innocent job look like a
[poison job](poison-jobs.md). They pass with that cure, as do seeds 2000 to 2239.

## Can it fail?
| Planted bug | Caught by |
|---|---|
| A scan claims the order of another layout | The fuzzer, seed 2 |
| The rows that a lagging layout lacks are left out | The fuzzer, seed 1 |
| A layout counts as complete after an INSERT | The fuzzer, seed 1 |
| A stored join is read after its partner has changed | `scripts/fuzz-stored-joins`, seed 5 |
| A build forgets an INSERT that raced it | The simulation, seed 7 |
| Begin does not verify the version of a layout that the plan reads | `StaleLayoutSimulationTest`, in each of its five seeds |

The last needs a layout to change between a reader's planning and its Begin, and random faults missed it in 278 seeds. Holding such a Begin back for four seconds was not enough either: a layout
changed meanwhile only 3 times in 100 seeds, and the bug was missed again. So `DelayedBeginInjector` now also has a client refresh the layouts of the plan that it holds.
That caught it in 100 seeds until other changes gave the seeds another course. Raising them to 400 was judged less strict. `StaleLayoutSimulationTest` now makes the race happen in every seed,
fails if it did not, and leaves the verdict to the same observer. The seeds of `scripts/simulate` are unchanged.

## Stored joins
`scripts/fuzz-stored-joins` adds [stored joins](stored-joins.md) to the fuzzer's scenario, and leaves some of them stale. Its queries have the stored join, or one that is nearly the same. It passed
600 jobs from seed 0, in which 494 runs read a stored join. The simulation has one in its odd seeds with second layouts. Seeds 0 to 99 passed, and 64 queries read it.

## What is not covered
- The simulation's tables are too small for layouts that are built unasked, or for heavy keys that a layout omits. Only the fuzzer reads the latter (217 times in 2,400 jobs).
- `bench faults` counts a read by an EXPLAIN just before the checked query, so the query itself may have had another plan.
