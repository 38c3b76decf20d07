# Patching the outputs of jobs that recur

## The problem
Most of a night's jobs ran the night before, and a day changes under 2% of their input. Each output was computed and copied again in full, and copies are most of a night's bytes.
In a trial with hand-written DELETE and INSERT statements, recomputing only the changed keys cut the freight night's bytes to about 0.3. Signed deltas of sums saved under a tenth, and were not built.

## The design
- **The recipe is part of the table's version** (`model.table.Recipe`). Transactions, backups and replanning then keep it with its rows at no cost, and `TableChangeApplier` has the one switch that says which changes end it.
  Keeping it beside the views' definitions would have needed a check of the output's version, and would have put 9,000 outputs into every listing of the schemas.
- **The fingerprint is of the bound plan, not of the text.** It walks the plan's records by reflection, so that a new component cannot be left out. Printing the plan was rejected, since the notation is not made to be unambiguous.
- **Changes come from the table's history.** Two pinned manifests give the added and the removed files. The rows that an UPDATE took from a file that stays are the difference of two deletion vectors. An anti join on row ids would
  have read such files twice, and after a scattered MERGE that is the whole table. Instead a vector may itself have a vector (`DataFile.rowsLostIn`), which needed no new message or operator.
- **`KeyTracer` goes down from the output, and `PatchVerifier` goes up from the scans.** A rejection is an internal error, so the job runs by the naive plan. The verifier does not prove the arithmetic of moved bounds; only tests cover that.
- **Changed days become constants.** A semi join would have let the running job repartition a whole input by day, if it could not prove the broadcast to be within its budget. Partition keys stay in a semi join, which needs no exchange.
- **The deletion runs first, as a plan of its own.** That finds the changed keys twice. But it shows the true cost before anything is written, and a dear patch is given up by planning the job again.
- **Only a first attempt patches.** One rule covers lost races, takeovers, missing copies and dear patches. Its price is that a job whose coordinator dies is computed in full.
- **A materialized view is a table with a view's definition under the same id.** Renames, dependencies, transactions, UNDROP and backups then needed almost no code. A hidden view beside the table would have had to follow it through
  all of those. A superuser's REFRESH is planned as the owner, since a function in the query reads with its caller's rights.

## Measurements
`./stowage bench nights --scenario daily --days 6 --workers 4 --worker-cores 1 --concurrency 4 --seed 421`, over the whole year, with updates and deletions in the last 14 days. Each line is one run on a very busy machine,
so trust the bytes more than the times. All outputs had the checksums of full runs.

| Automatic second layouts | MB, on / off | Workers' seconds, on / off |
|---|---|---|
| On, as by default | 2,814 / 3,641 = 0.77 | 77.9 / 82.0 = 0.95 |
| `--layout-budget 0` | 1,930 / 3,113 = 0.62 | 88.7 / 94.5 = 0.94 |

**That misses the targets of 0.4 and 0.65.** Nine of the 40 templates were patched on every night. In the second run:

| Template | MB, on / off | Tasks' seconds, on / off |
|---|---|---|
| `scanner_activity` (by day) | 19.6 / 369.0 | 0.94 / 1.82 |
| `journeys` | 3.4 / 173.9 | 1.05 / 1.63 |
| `shipment_loads` | 1.1 / 165.9 | 0.74 / 1.67 |
| `connections` | 1.9 / 145.9 | 0.67 / 0.68 |
| `rated_shipments` | 0.8 / 124.9 | 0.46 / 0.90 |
| `shipment_dossiers` | 2.3 / 108.2 | 1.56 / 2.39 |
| `timelines` | 1.1 / 49.0 | 1.09 / 1.06 |
| `latest_scans` | 1.2 / 40.1 | 1.11 / 0.52 |
| `late_deliveries` | 0.3 / 34.0 | 0.66 / 0.47 |

- A patch removes nearly all of a job's bytes, but little of its time, and two templates got slower. Patches were not profiled. The guess is that the semi join still has whole inputs read, and that the changed keys should prune pages.
- **A wrong guess: that patches would leave the choice of layouts alone.** A replaced table never gathers evidence for a second layout, but a patched one keeps its layout version. With automatic layouts, `journeys`, `shipment_loads` and
  `connections` cost 325 MB instead of 6. Patched tables now get no automatic layouts. The first line above is from before that change.
- Background jobs on the inputs cost both sides 660 MB with automatic layouts, and 5 MB without. A daily UPDATE still empties a second layout. Layouts are not yet patched.
- The other bytes are in jobs whose key is not a partition key (`delivery_manifests`, `reused_barcodes`, `visits`), is one column of a finer key (`trip_telemetry`, `trip_loads`), or that are ordered or sum over all time.

`scripts/fuzz-patches` compared 34,080 outputs with their queries (seeds 100 to 249 and 1000 to 1559), and none differed. In 8,263 of them, rows were scanned and others kept.

Not measured: 30 nights, a moving window, 128 workers, and what the fingerprint adds to a job that never recurs.

## What a second reading found
Aimed cases gave no wrong row: 22 shapes of query under moving bounds across a change of the clocks, nine queries on keys that are equal but not identical, and cloned, swapped and altered inputs. Two promises were broken.
- **Promise 2.** COMMIT checked only the files that its transaction had written, so it published a patch whose kept files were down to one copy. The transaction now remembers which tables it has patched.
  Asking the table's recipe would have needed no new state, but a later statement of the same transaction can end that.
- **Promise 4.** A patch counts its row ids in its own `naive_bytes`, which hides any excess. Against real naive runs, a UNION ALL with one grouped branch shuffled 55,116 bytes for 0, so now every branch must pass a join, a grouping or a window.
  A patch that was given up had already exchanged its ids, and shuffled 1,116,900 bytes for 600,000. It is now given up when they have been counted. The price is that the compaction which it would cause is estimated.
- **Open at that time.** A join can return more rows than it reads, and changed days are collected before a scan's other filters. A proof needs a lower bound on the naive bytes of the keys that the patch does not read. Refusing all joins would
  keep only the first from happening, and would lose the gain of every patched join. The way out is probably to write deletion vectors in the tasks that scan the files, and to send each task's days straight to the coordinator, so that neither is exchanged.

## Keeping promise 4
Ids and days were only two of five leaks. The patch also chose its own join order, its semi joins earned credit for scans that the naive plan does not move there, and it wrote in the output's layout
although the naive plan has no exchange for an undeclared one.
- **Vectors are written where the ids are found.** Tasks that scanned the same file feed one task, and such scans are not split.
- **Each task returns its own distinct days,** and the coordinator merges them. Those bytes do move, and count in `result_bytes`.
- **The new rows come from the full run's logical plan,** planned as written. The key is traced and verified twice: in the bound query for what has changed, and in that plan for how to compute it.
  Every operator then gets a subset of its twin's rows, so the ordinary budget is a lower bound on the real naive run.
- **`ExtraOperators` earn nothing.** The rows that a semi join drops do count, at the operator above, since the naive plan moves them there. Without that a patch could hardly ever broadcast a dimension.
- **A patch moves its first byte only when it is sure to finish.** A full run may have no slack, so it cannot take over a debt. This is why patches are not planned again between stages.
- A wrong guess: that the search would keep the output's layout by itself. With few rows it preferred to broadcast them and repartition the result, which no twin pays for. The write now has a flag against that.
- Materializing the restricted scans first would have made the rule simpler, at the price of one more wave. It was not built.

The fuzzer now runs the naive plan after each patch, and requires shuffled and repeated bytes <= the patch's `naive_bytes` <= the naive run's shuffled bytes.

A patch right after a write then sometimes ran in full: 12 of 150 rounds of one test on three cores. Third copies are reported up to a quarter of a second late, and until then no worker may hold all the files of a key.
Such a patch is now tried again for about two seconds while a pinned file lacks a copy.
