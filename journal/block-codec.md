# The block codec

**In short.** Numbers are bit-packed, and text is dictionary-encoded or compressed with LZ4.

Every exchanged or spilled row is encoded once and decoded once, so the codec must cost less than the operators around it. Bytes on
the wire come second. Blocks live no longer than a job.

Measured with `./stowage bench kernels Codec`, on TPC-H line items in batches of 4,096. Times are the range of two runs on a busy,
shared machine; sizes are exact.

Runs, common divisors, frames and text of few characters came later: see [worker-cpu.md](worker-cpu.md). Workers of two releases
exchange blocks during an upgrade, so a change of the format now needs a new cluster version.

## Numbers: pack bits, and leave LZ4 out
Seven numeric columns, 52 bytes a row in the fixed, uncompressed measure that `shuffled_bytes` uses:

| | Encode, ns/row | Decode, ns/row | Bytes/row |
|---|---|---|---|
| Plain longs through LZ4 | 78 to 101 | not measured | 23.0 |
| Distance from the least value, or from the previous one, in the fewest bits | 13 to 22 | 11 to 16 | 10.0 |

Packing wins on both counts, so numbers never go through LZ4. One loop serves every width, by an unaligned word per value; kernels
unrolled for each width were not tried. Differences between neighbours are computed for a whole column only if its first 32 look
promising. The sorted order key takes 0.63 bytes a row. DOUBLEs are packed by their bits, which will save little unless they are
constant (reasoned).

## Text: find the dictionary again
Buffers that collect rows for a partition copy text flat, so a dictionary that the scan had is usually gone by the time it is encoded.
The encoder therefore looks for repeats itself, and gives up after 256 rows if nearly all differ. The ship mode goes from 8.3 bytes
a row to 0.39, and the receiver gets a dictionary, which its hashes and predicates use.

Other text goes through LZ4 if that saves an eighth: comments go from 30.6 bytes to 12.0. This is the expensive part. The two text
columns take 64 to 107 ns a row to encode and 17 to 21 to decode, so LZ4 spends up to 100 ns to save some 15 bytes. That pays on a
network slower than about 150 MB/s for each core, and probably not between workers on one machine. It is kept because bytes
across the network are a goal of their own; a switch for local deliveries would be the first thing to try.

## Small blocks
All nine columns, about 92 bytes a row in the fixed measure:

| Rows in a block | 8 | 64 | 512 | 4,096 |
|---|---|---|---|---|
| Bytes/row | 48 | 28 | 24 | 22 |

So a wide exchange loses little size down to about 64 rows a block.

## Damage
A CRC-32C covers everything, and the decoder still validates what the checksum covers: tests forge blocks with a correct checksum.
A constant column takes no bytes per row, so a few bytes could claim two billion rows. Hence a block has at most 2^20 rows, the
reader supplies the types, and compressed text may claim no more than LZ4's greatest ratio. Decoding does not check that values
lie within their type's range, or that text is UTF-8.
