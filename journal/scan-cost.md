# What scans and writes cost in a running cluster

**In short.** Scans reuse their arrays, and do not cache decoded pages.

By async-profiler on four workers, scans took 17% of the task threads' time in the freight night at scale 3, and writes another 17%.
In TPC-H at scale factor 1 scans took 54%, their filters included. Of a scan, about a quarter was unpacking deltas, a fifth reading
and checksums, and an eighth allocating arrays. A write had no such peaks; its largest item, an eighth, was creating the file.

The machine's speed swung by a factor of two from run to run, so compare the figures within a row, and not down a column. One run each:
CPU seconds of 66 TPC-H queries after 44, and of 120 freight jobs after 80, both at scale 1.

| | Scans | Other operators | Collector | Transport and the rest | First three / the rest |
|---|---|---|---|---|---|
| TPC-H, as it was | 9.7 | 7.8 | 0.7 | 8.5 | 2.15 |
| ... arrays used again | 8.3 | 7.1 | 0.9 | 7.2 | 2.27 |
| ... cache of decoded pages | 5.3 | 8.7 | 2.0 | 8.3 | 1.94 |
| Night, as it was | 5.7 | 21.7 | 3.4 | 19.0 | 1.61 |
| ... arrays used again | 5.2 | 21.4 | 3.3 | 19.8 | 1.51 |
| ... cache of decoded pages | 1.2 | 8.1 | 2.9 | 7.3 | 1.67 |

## A cache of decoded pages: rejected
A night reads the same tables again and again, so this looked like the way to avoid decoding. A throwaway cache kept up to 400 MB of
number pages on each 2 GB worker, each from its second reading on. Scans halved. But the collector had to copy the pages, and in TPC-H the
other operators slowed, presumably since they now fetched eight bytes a value from memory and not from the processor's cache. That left a
tenth in TPC-H and nothing in the night, at the one scale where the data fits. A cache of small tables alone was not tried.

## Using a page's arrays again: kept
If few of a page's rows pass the filter, they are copied out at once, and the next page is decoded into the same array. In a loop
of its own, a value takes 0.63 ns to decode into a used array and 0.90 into a new one. In the cluster scans fell by 5 to 6%
against the other operators, which is within the noise. Those runs drew the line at a third of the rows; allocation was then still
15% of TPC-H's scans, so it is now at half.

## Quicker unpacking: rejected
Loops that take eight deltas from whole bytes decoded a value of up to 7 bits in 0.52 ns against 0.63, and one of 11 to 14 bits in 0.59 against 0.63;
one plain loop for all widths took 0.85. That is 2% of a scan, for two more loops.

## Sketches without DataSketches
We already filled the HyperLogLog registers, and the library only estimated and merged them, through memory segments that are slow until
compiled. That was 6% of the writes at scale 3. `DistinctSketch` does both in thirty lines, and is under 1% at scale 1.

## Looked at, and left
- Output files average 1.5 bytes a value, and half are under 122 KB at scale 3. Timestamps of whole minutes take 5 bytes and wide DECIMALs 4,
  together some two fifths of the bytes; Parquet has no encoding that takes out a common factor.
- Checking each row's routing and order is 6% of a write, Thrift's footer 4%, and hashing text again that lost its dictionary when small batches
  were joined 6%. At scale 1 each is about half a percent of a worker's CPU.
