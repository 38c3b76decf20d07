# Joins on intervals, on OR and on the latest row

**In short.** They are no new operator. Every join can search the rows of one key, and an ASOF join is a window under a join on an interval.

## The problem
A join on BETWEEN, or on one key OR another, tested all pairs in one task. It took over 30 s for 100,000 shipments, where PostgreSQL took 0.1. The latest rate by LATERAL and LIMIT 1 took seven times as long for three times the rows.

## Choices
The alternatives were rejected on paper.

| Question | Choice | Instead of |
|---|---|---|
| Where is the search? | Where hash and merge joins list a probe row's candidates (`JoinBoundsSearch`). So it has all kinds of join, spilling, shared builds and stored order for nothing. | An operator of its own, which was the first design, and would have needed each of those again |
| When is it used? | Once a task has seen 32 candidates for each build row | A choice by estimates, which miss one hot key |
| What is searched? | Rows sorted by the first bound, with the least code of each subtree | A running maximum of the upper ends, which one catch-all period makes quadratic again |
| A bound that fails for some row | Those rows are not searched, and the condition alone decides whether the job fails | Computing bounds below the join, which adds errors and widens exchanges. That is done only for the first condition of a cross join. |
| ASOF | `lead` closes each row's interval, in the order in which such tables are stored. LIMIT n and MAX are the same with another offset. | A kind of join that every rewrite and the checker would have to know |
| OR | A union of equi-joins, which can be partitioned. Where a key could fail, the search has a branch for each part. | Only the search, which leaves two large inputs in one task |
| Other joins without keys | A transformation copies one side into buckets of the other | A partial broadcast. To k of W workers it stays within a gather's bytes only if the small side is under k/(k-1) of what a full broadcast allows. |

The transformation raises the naive plan's bytes by the same copies, as [every added operator does](transformation-rules.md#the-naive-twin). Its first plan broadcast the buckets to the copies, which stayed in four tasks,
because the cost of a broadcast join ignored how its probe side is spread.

## Measured
Four workers of two cores on a very busy machine, at b748c26e, the best of four runs. The other side has a fifth of the rows, and for OR as many. Probe values are scattered.

| Join | 300,000 rows: ms, processor ms | 3,000,000 rows |
|---|---|---|
| BETWEEN | 114, 227 | 596, 3,374 |
| One of 20 lanes and a period | 97, 279 | 619, 3,859 |
| OR | 114, 304 | 420, 1,742 |
| OR in a LEFT join | 134, 436 | 480, 1,822 |
| OR in EXISTS | 114, 280 | 318, 1,064 |
| ASOF | 82, 215 | 416, 1,829 |
| LATERAL with LIMIT 1 | 86, 177 | 500, 1,696 |

A search takes about a microsecond once its tree has left the cache. A step read five cache lines, and now reads one. The first two lines then took 3,584 and 3,150 ms while the unchanged joins on OR took up to a quarter longer
than before, so the machine was too busy to show a gain. Wider nodes, or sorting each batch of probe rows, would be next.

A key's rows that exceed the memory are searched a block at a time, so the other side is read once for each block.
