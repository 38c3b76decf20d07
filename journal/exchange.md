# Task outputs and the exchange

**In short.** A task's output stays unpartitioned on its worker until the next stage pulls it. [Packed rows in buckets](bucketed-exchange.md) have since replaced
the materializing, partitioning and freeing that are described here.

## The problem
The coordinator chooses how rows move only after it has measured them, so a task cannot partition its output while it runs. It
materializes the output on its worker, which partitions it later. Most exchanges are small, and then messages are their cost:
sixteen sending tasks and sixteen receiving tasks make 256 shuffle partitions. A few are larger than memory.

**How far to trust the figures.** The machine had 32 cores and a load of 130 to 180. Costs per row are thread CPU time, the best of
25 runs of `ExchangeBenchmark`'s methods on TPC-H line items; the same code differed by up to 25% between processes. The other
figures come from one run of four worker processes, the two options side by side. Differences of a tenth mean nothing here.

## Materializing: batches, not encoded blocks
| ns per row | Materialize | Materialize and partition 16 ways | Materialize and read as text |
|---|---|---|---|
| Keep the batches (chosen) | 9 | 213-234 | 243-273 |
| Encode at once | 85 | 348 | 354 |

Blocks are smaller, but routing must decode them again. So a task output stays as batches while memory allows, and only the
overflow is encoded. Materialized rows cannot release their memory to an operator, so all task outputs together get a third of the
pool, and a single one a twelfth.

## Partitioning: in rounds
A builder for each partition would need memory in proportion to the partitions; that was reasoned, not measured. The simplest way
without them makes a block of each batch's share. The chosen one splits up to 16 MB of batches, and empties them partition by
partition.

| | 16 partitions: ns, bytes per row | 600 partitions |
|---|---|---|
| A block for each batch | 213, 25.2 | 536, 50.3 |
| Rounds (chosen) | 216-234, 22.8 | 360-427, 27.7 |

At 16 partitions rounds save a tenth of the bytes and no time. At 600, blocks of seven rows nearly double the bytes. Task outputs
are partitioned on threads of their own. If that needed an execution slot, two workers whose slots are full of readers would wait
for each other for ever.

**Later, rounds were replaced by distributing each batch at once.** On the freight night, gathering rows took half of the routing
threads' time: a round was read once for each partition, and no longer in the cache. Now each batch's rows are appended at once to
an open block for each partition, and all blocks are finished when together they take too much memory. The routing threads' CPU
seconds for 80 jobs went from 2.8 and 2.3 to 2.0 and 1.9 after a start, and from 1.5 and 1.4 to 1.3 and 1.3 when warm. That is
less than the profile promised.

**Deliveries to self still pass the codec.** All encoding and decoding was 3% of the workers' CPU, so skipping a quarter of it is
not worth an inexact `wire_bytes`.

## Moving: readers pull, and the first answer carries the data
This is the first design. Tasks no longer fetch while they run; see [flow-control.md](flow-control.md).

There is no stream. A worker *opens* all its shuffle partitions on a sender in one call, and gets the sizes of all their blocks
and as many blocks as it has memory for. Tasks take a slot only once that has come. They fetch what is left half a megabyte at a
time, a few calls ahead. One protocol so serves small and large, ordered and unordered exchanges, and a sender keeps no state for
a reader.

| 16,000 rows, 16 tasks to 16 | Calls between workers | Median of the receiving stage | Less that of the stage before |
|---|---|---|---|
| Sizes first, then a call for each shuffle partition | 204 | 43 ms | 32 ms |
| Blocks with the sizes (chosen) | 12 | 34 ms | 16 ms |

The calls are counted from the protocol, and a test checks that the second makes one call for each pair of workers. The times are
mostly waiting for a core.

**A guess that did not hold up:** that reading ahead would matter. 3M rows, 99 MB on the wire, with 64 MB a worker, took 1.59 s with
four calls ahead and 1.48 s with one. On loopback and without idle cores there is no waiting to hide. The four stay for real
networks, where they have not been measured.

## Counting
- A task is charged the whole of its shuffle partitions, even if a LIMIT or a join stops reading early. What has crossed by then
  depends on timing. The whole does not, it is never less, and it is what the naive plan is defined to move.
- Deliveries to self skip the socket but not the codec, so their wire bytes are exact. Skipping it would need an estimate that
  never falls short, and the only one at hand is the fixed measure, which would swell the figure. Encoding and decoding cost about
  110 ns a row, for a quarter of the rows on four workers and for none to speak of on 600. Task outputs that are read on the
  worker that produced them, without an exchange, count nothing, and are not encoded.

## Results as text
Writing integers, decimals, dates and timestamps straight from vectors takes 243-273 ns a row, against 383 through boxed values
and strings. Doubles still go the slow way.

## Freeing
Outputs used to stay until their attempt ended, where they kept later ones out of memory. One that the rest of the job does not
read is now freed after its wave, if a worker holds more of it than a 32nd of the job's memory. The price is that losing a later
output then makes all of the earlier stage run again. Smaller ones stay: freeing costs a message for each worker. This was
reasoned and is tested, but was not timed. Nor was sizing fetches and file chunks by the worker's memory, which bounds the buffers
that no pool counts.

## Among hundreds of workers
A call for each pair is too many, so [relays](relays.md) are used.
