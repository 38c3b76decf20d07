# Making the operators cheaper

**In short.** Aggregates reuse their tables and use buckets for nearly distinct keys, because allocation cost more than joins and
sorts.

**How it was measured.** Four workers and the job runner in one process on four cores of a busy machine, one job at a time, with the
processor time of every plan node and a sampling profile. The same work cost up to twice as much in one run as in another, so old and new
ran at the same time, or alternately in one process, and only figures in one row compare. Each is the best of three to seven rounds
of one run, in milliseconds of processor time.

## The night: aggregates, and what they allocate
The guess was that joins and sorts would lead. Together they were under a tenth of the workers' time. Aggregates were a fifth, and
allocated 9 of the 30 GB that the 40 jobs did at scale 3. That matters more than it seems: filling a fresh array took 1.9 ns a
long, against 0.7 for one that is used again. Neither an uninitialized array (1.6-1.9) nor a young generation of 16 MB (1.8) helped.

- **A segment's table is emptied, not made again**, for each batch. It holds the segment's number in place of its keys, so the
  ranges by which keys are packed do not change. Batches were cut in three with every column copied; now a slice copies nothing
  until it is read, and a batch's first rows are never copied.
- **A run of rows that a join repeated is looked up once.** The selection that the join left in the batch shows this, so the keys
  are not even gathered.
- **Keys that hardly repeat wait in 32 buckets**, and one small table serves each in turn.

| Hash aggregate, rows to groups | One table | Buckets |
|---|---|---|
| 4.5M to 4.5M, by text | 1,038 | 529 |
| 3.6M to 2.3M | 566 | 397 |
| 1.3M to 1.1M | 182 | 103 |
| 1.0M to 0.5M | 142 | 159 |
| 0.6M to 0.1M | 35 | 82 |
| 3.4M to 0.2M | 190 | 272 |

So buckets are for many groups of few rows, and are chosen from the rows seen at run time, since estimates of groups were off by
up to six times. The first 8,192 must be three quarters distinct. A first limit of 96% missed the second line, whose keys are
skewed. After that one bucket is a fair sample of all keys, and the buckets are abandoned if it has three rows for each key. The
first version lost on four of these six lines by two to sixteen times: each block counted as full as soon as it was made.

| All 40 jobs at scale 3 | Before | After |
|---|---|---|
| Allocated, GB | 28.8 | 21.3 |
| Tasks | 6,461 | 5,760 |
| The whole process, with routing, planning and collecting | 10,280 | 9,340 |

What is left is flat: writing, routing, scanning and hash aggregates have about an eighth each, and no loop has over 3%. At scale 1,
assembling a task is 3% of its time and metering 2%, so both were left alone. Putting off the compilation of running loops, narrower
vectors, less unrolling and `rep stosb` were each tried on one of four real workers: none changed its time by over 7%, or for long.

## Other people's SQL
The benchmarks use few functions. So 79 assorted queries were run here and on DuckDB, over the same files. Ours is the whole
process, exchanges and copies included. These were the furthest behind, on TPC-H's 6M line items:

| | Before | After | DuckDB | What changed |
|---|---|---|---|---|
| CUBE of three small keys | 700 | 260 | 90-110 | Four or more grouping sets are derived from the finest |
| Grouping by a joined dimension's text | 760 | 290 | 360-400 | Small dictionaries survive when batches are put together |
| `upper`, `lower` | 1,130 | 330 | 470-520 | A word at a time. The byte loop was written to be vectorized, and took 5 ns a byte. |
| ILIKE | 1,080 | 250 | 440-490 | The same |
| Casts of an integer and a date to text | 740 | 260 | 270-300 | An expression of one date is computed once for each day |
| Adding a month | 350 | 120 | 200-220 | The same |
| MIN and MAX of text, 10,000 groups | 600 | 500 | 240-260 | The first eight bytes are kept beside each group |

Before and after are different runs here. Still two to four times behind: a TIMESTAMP or DECIMAL cast to text, comparing texts with a
literal, joining or counting distinct long texts, which cross an exchange that DuckDB lacks, and dividing DECIMALs, which is exact here and
not there. Windows, sorts and joins along a stored order were 1.2 to 5 times ahead.

## A join that is sorted by its first keys only
A merge join compared the other keys pair by pair, which is quadratic, so the optimizer had to choose a hash join for 13M readings
and their trips. Now it hashes each segment of the build side that has equal sorted keys, and never compares pairs.

| That join alone | Memory to spare | 33 MB a worker |
|---|---|---|
| Hash join | 136 | 1,777, and 284 MB spilled |
| Merge join with hashed segments | 256 | 249 |

Small tables were expected to win in memory too. They lose, so the optimizer takes them only where it expects a spill or many cache misses.

Before that change, the whole night at scale 3 with 33 MB a worker spilled 466 MB, in five jobs. The others stream.

Buckets that were refused memory used to go into the table, whose groups were then spilled and read into a table again. Now the rows
are spilled as they are. With 25 MB a worker that took the first two aggregates' jobs above from 3,100 to 2,025 and from 1,645 to 1,013, and
the fourth's from 271 to 356.

Just before that, on a real cluster of four `180m` workers, the 40 jobs at scale 3 were right, with no retry. Loading and running spilled 1.2 GB.
Spilling was not the largest cost there: the collector took 37% of the workers' time, on heaps of 70 MB.

## One large partition
Hash tables are cut at every slice whatever their partitions, but an unpartitioned or range table may be one file, and was read by
one task. Where rows are independent, a task assignment with over twice its share of the rows is now split by row groups among the
cores of one worker. Grouping 6M rows by a small key then took 44 ms on four cores, for 150 of processor time. The parts stay on
one worker unless nothing is claimed of their distribution, since a later stage may rely on it. An aggregate, join or sort that
the optimizer leaves on a single partition still runs in one task. Since then, its sort and its write can [borrow idle cores](idle-cores.md).
