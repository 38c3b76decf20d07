# Run-time filters

**In short.** A join filters one input by a bitmap of the other's keys within a task, and only exact key ranges cross an exchange.

A freight job picks shipments by date and joins them to all their scans, legs or parcels. Ids rise with time, so most of the second
table was decoded only to be passed over: at scale 3, `shipment_loads` read 6.0M parcels for 0.77M, and `stalled_shipments` 7.3M legs
for 6,117 results. Figures are from all workers in one process, with each operator's own CPU time; see [plans.md](plans.md).

## Within a task
A join's first input tells the other which keys it has, and that filter is pushed down to the scan. No byte moves for it.
- **One structure, not three.** The plan was min/max for pages, an exact set for few keys and a Bloom filter for many. A bitmap over
  the keys' range, with as many keys to a bit as it takes to fit 256 KB, does all three, and unlike a Bloom filter can be asked about
  a page's bounds. The others were not built. It handles whole numbers, dates and timestamps; **text and DECIMAL keys get no filter.**
- **Merge joins** have no build side. The smaller input is read up to 65,536 rows ahead. If it ends, its keys are the filter; if not,
  the other input starts at its first key. A bound that rises as the join goes would skip gaps too. It was rejected on paper, because of
  the next point.
- **Below an aggregate or window a filter must drop whole groups.** A group that has lost some rows has a wrong sum, and `1 / sum(x)`
  can fail on it before the join discards it. So there a filter is fixed and exact. Elsewhere it gives up if a third of the rows pass.

| Operators' CPU ms, scale 3, one run on a busy machine | Without | With |
|---|---|---|
| `spoiled_cargo` | 383 | 87 |
| `stalled_shipments` | 193 | 56 |
| `depot_accounts` | 220 | 98 |
| `shipment_dossiers` | 1,280 | 738 |

Wrong guess: TPC-H was expected to gain as much. Query 8's scan returns 3,331 line items instead of 6M, but its keys are on every
page, and the time is in decoding pages.

At first every merge join gathered 65,536 rows ahead, which in a chain of joins copies each column at each join. Now only a sparse
input is read so far, and stays lazy. That change was reasoned and not timed apart.

## Across an exchange
A filter that travels must be paid from savings already measured. In the jobs that would gain, the only saving is that the small
input stays in place at a join that has not run, and the shuffle budget lets any such join still repartition. Options:
- **A semi join in the logical plan.** It would fix TPC-H 17 and 20, which move 102 and 23 MB for a few thousand rows. But the
  naive plan would grow by the same join, which keeps the bound only on paper. It was not built at first. It is now
  [a transformation rule](transformation-rules.md), and the naive plans of those two queries grew by under 0.1%.
- **The other table's least and greatest key**, which the catalog knows exactly. They are two literals in the plan, like range bounds.
  `JoinKeyRangePushdown` adds them once the tables are pinned. At scale 3 `anxious_recipients` moves 27 MB instead of 102, and `revenue_leaks`
  9 instead of 68. It learns nothing from the other table's filter, only from what the whole table holds.
