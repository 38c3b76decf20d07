# Window functions

**In short.** One paged implementation serves partitions of any size, at a constant cost for each row of a sliding frame.

## The problem
Input comes grouped and sorted. It may be millions of partitions of ten rows, where any set-up per partition would dominate, or one
partition larger than memory. Frames may be of any width, and SUM of DOUBLE must be exact.

## One implementation for small and large partitions
Buffering a partition at a time would need a second implementation of every function for partitions on disk, so it was not built.
Rows are numbered, and kept in pages that spill. The results for a whole page are computed at once from arrays that say where each
row's partition, peers and frame start and end. Each function reads ahead only as far as it must and names the earliest row that
it still needs. Ranks, running totals, LAG and FIRST_VALUE so run over an endless partition without spilling.

## Sliding frames
The aggregates' accumulators can combine but not subtract. A segment tree would need the partition in memory, and a queue of two
stacks one state for each row of the frame. Here the front stack is limited to a block of 1,024 rows, and whole blocks are queued in
the same way, so a row costs a constant and a frame one state for each block. The alternatives were reasoned about, not measured.

Nanoseconds per row on one core, from `WindowBenchmark` over 2M sorted rows, on a shared and busy machine: the range of two runs,
one before and one after the change described below.
DuckDB 2.0 ran on one thread over a table in the same order. **It cannot use that order and sorts again**, so this shows what a job
gains from its layout, not whose window operator is faster.

| | Partitions of ten | DuckDB | One partition | DuckDB |
|---|---|---|---|---|
| RANK | 9-17 | 61 | 6-12 | 45 |
| LAG | 18-22 | 87 | 13-15 | 66 |
| SUM of DOUBLE over the partition | 18-22 | 180 | 14-21 | 130 |
| Running SUM | 34-49 | 138 | 28-50 | 270 |
| SUM of four rows | 66-86 | 113 | 46-86 | 107 |
| MAX over 30 days (170,000 rows in one partition) | 59-70 | 186 | 76-93 | 4,765 |

A frame of 170,000 rows costs about what one of four does. Narrow frames are the weak spot: they pay several calls to the
accumulator for each row, where a loop written for one type would add and subtract.

## What did not help
RANK at 17 looked like the cost of mispredicted branches and of arrays that nobody read. Without branches and with the arrays filled
on demand it measured 8.9, but the old code, run beside it, measured 9.6: the gain was the machine's noise. The change also brought a
fault in the second page's first group, which the comparison with the definitions caught in 20 tries.

## Not done
A RANGE frame with a FOLLOWING offset waits for the end of its partition, so a huge one spills although it need not.
