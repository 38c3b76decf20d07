# A table records that it has an order

**Problem.** A table made with ORDER BY is in order only by the positions of its rows, often on values that it lacks. Nothing said so, and four statements lost the order one after another:
the advisor's, SPLIT PARTITION, REFRESH, and ALTER TYPE of a key, whose check sorted the rows by that key. Three of the fixes guessed from the layout or from the rows.

**Invariant.** A statement that adds no row and names no layout keeps the order. `TableOrderFuzzTest` checks it on tables with keys, under the aware and the naive planner.

| Option | Verdict |
|---|---|
| Check the keys in a query of their own | Not built. It mends one statement. The naive plan would still shuffle the write, and a converted sort key would still be sorted anew. |
| A flag in `Layout` | Not built. The catalog compares the layouts of appends with the table's, so old logs would have needed a rule for the flag. |
| A flag in `Table`, and rewrites that ask for ORDER BY the sort keys and the row id | Chosen. The optimizer may then check keys as it likes, and the plan checker already proves a global order. |

**Design.** The stored flag is `unordered`, so that its absence in tables of versions 4 to 7 means "may have an order". `Table.hasOrder` also asks whether the layout can hold one, so a hash table never has.
`LogicalWrite.keepingOrder` states the order of a rewrite, and `RewriteOrderVerifier` refuses a rewrite that does not. ALTER TYPE, splits and REGROUP use both. Compaction merges one task's files in place and needs neither.
A write now keeps its ORDER BY beside a declared layout. That replaced the guesses in `LayoutAdvisor`, `PatchChooser` and `SplitPartitionPlanner`.

**Cost.** ALTER TYPE of an ordered table sorts it, and exchanges it if it is unpartitioned. So does that of an old unpartitioned or sorted range table, which may have had no order. This was not timed.
An INSERT leaves the flag as it is. `StoredOrderRule` still keeps plain reads of any table away from second layouts.
