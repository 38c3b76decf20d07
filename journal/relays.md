# Relays: exchanges among hundreds of workers

**In short.** Among hundreds of workers, small exchanges pass through a stage of relay tasks instead of making a call for each
pair.

## The problem
An exchange made one call for each pair of workers, and each call carried a block for each shuffle partition. A profile of 100
small workers showed those calls as their largest cost. At 600 workers there would be 360,000, of about a dozen rows each at the
night's sizes, and each of the 600 stage messages would name 600 senders. A broadcast left its holder 600 times. Narrowing the
exchange does not help where it must meet a stored layout of 600 partitions.

## Relays are an ordinary stage
Senders and receivers are each cut into groups, and one task for each pair of groups collects what the one has for the other. It
routes by every k-th bound of the receivers' cuts, and materializes its output like any other task. So the rows are batched
afresh, an empty relay is never asked, and a lost one is run again, by the code that does all that for every stage. Workers know
of relays only that a task may have senders of its own.

The other way was to relay inside the workers, with no stage. It saves the coordinator a round of scheduling, but needs a second
way to tell which worker was lost, and to wait for a relay that has not received its instructions yet. It was not built.

100 workers of 180 MB on four shared cores, freight at scale 0.1, cold JVMs without an ahead-of-time cache. One start of each
cluster, and three runs after a first that is left out. The only difference was `AdaptiveThresholds.maxExchangePeers`.

| | Seconds | Workers' CPU seconds | `wire_bytes` |
|---|---|---|---|
| 5.1 MB repartitioned into a table: direct | 4.4, 3.3, 2.8 | 17.2, 12.8, 10.9 | 1.60 MB |
| With relays | 1.3, 1.4, 1.6 | 5.2, 4.7, 5.9 | 2.40 MB |
| 0.4 MB moved for a join and a count: direct | 1.7, 1.7, 1.6 | 6.5, 6.5, 5.9 | 228 KB |
| With relays | 0.9, 1.0, 0.8 | 3.1, 3.5, 2.7 | 62 KB |

Rows cross twice, but in fuller blocks, so the smaller exchange even takes fewer bytes. Relayed broadcasts are tested, but were not timed.

## When
For more than 64 x 64 pairs of workers with under 16 KB for each pair, and for a broadcast from few holders to more than 64
workers. Also wherever [a worker's tasks would read too many outputs](bugs/job-many-exchanges-fill-heap.md) for its memory. Groups have up to 64 workers, and fewer while a relay would pass on more than 512 KB, down to the square root of the
count. These thresholds are estimates from the cost of a call, and were not tuned. The fuzzer draws a group size of 1 or 2 for
most runs, so that relays meet every kind of plan, and crashes.

## Counting
`shuffled_bytes` is what receivers are delivered, and a relay is no receiver: it reports what it receives as wire bytes only. At
first it reported both and the job left them out, which the fuzzer refused, since workers had then counted more than the job
admitted. The rule does not know the planner, so a naive plan is relayed as well. What really crosses the network is in
`wire_bytes`.
