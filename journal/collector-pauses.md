# How long a worker's collector pauses

## The problem
On 500 machines one worker paused for 9.5 s to collect garbage. On 200, heaps of 1.1 GB had 88 pauses of 3 to 8 s. A pause of over a second makes a worker [silent](membership.md).

## What we measured
One worker ran the same groupings, three at a time, under each collector. The three clusters ran side by side on a machine with a load of 70 to 130, once each. So the processor times are the better figures.
The heaps filled again and again, but at most 0.3 GB of the small one survived a full collection. A heap of 32 GB was not measured.

| Worker | Collector | Processor time of the jobs | Longest pause | Longest collection, in processor time |
|---|---|---|---|---|
| One core, 1.5 GB | **Serial** | 16.7 s | 0.39 s | 0.37 s |
| | G1 | 17.6 s | 0.26 s | 0.22 s |
| | ZGC | 19.8 s | 2 ms | |
| Two cores, 10 GB | Parallel | 84.7 s | 1.20 s | 1.70 s |
| | **G1** | 82.5 s | 0.53 s | 0.55 s |
| | ZGC | 120.5 s | 1 ms | |

## The choice
**Small heaps keep their collectors.** A full collection of 1.2 GB is a third of a second of work. So we infer that the fleet's pauses were this work on a core of which the collector got a tenth or less: its worst machines
had run queues of 15, and lost 40% to their hosts. G1 would shorten them by 40%, at 5% of every job. Only ZGC ends them, at 19 to 42%. Such a machine is slow at everything, and is better [avoided](worker-speed.md).

**With over 4 GB of heap for each core, a worker uses G1.** The other collectors' pauses came to about 0.3 s for each gigabyte and core, and there G1 cost nothing. With less heap for each core it [had cost 11%](warm-up.md).

## What fills a heap in a large exchange
Sixteen workers of 600 MB shared six cores, loaded 30 million rows and repartitioned them all. Each had three full collections in the exchange's 14 s, because whatever outlives one young collection is promoted.
At most 153 MB survived one, of 218 that operators may use, nearly all in arrays of rows. The longest took 0.33 s. So we found nothing that grows, and the fleet's pauses were starvation, as we had inferred.
The collector now goes [before other workers' tasks](serving-first.md). On 130 machines with one worker of 2.8 GB each, no heartbeat was late for a collection even before that.

One thing has no bound of its own: the answers that wait for a sender's link. Each receiver's window limits its part, which at 100 Mbit/s comes to about 100 MB for 1,000 receivers. A slow link among fast ones could make it more.

## What failed
We first gave each worker of one cluster another collector, and found them within 6% of each other. But idle workers take tasks from busy ones, which makes all equally busy whatever their speed.
