# Scans and writes: removing passes

**In short.** Scans, table writes and output checksums take 0.49 of the processor time that they took in cbe1aa43, and 0.58 of what they took with [the first pages](page-encoding.md) at 2ee9f2dc.
The goal was a quarter of the latter, and it was missed. Freight tables grew by 2.6%, and TPC-H's shrank by 1%.

## The problem
The new pages saved bytes, but hardly any time. These were the passes over one column of coded whole numbers with a few NULLs.

| | At 2ee9f2dc | Now |
|---|---|---|
| From the file to the operator | Two copies, a checksum, 16 frames with a list of exceptions each, a scalar last frame, a check of the bounds, NULL flags as codes with a check and a sum of their own, moving every value to its row, a list of all rows, and two passes and a copy for each end of a range | Two copies, a checksum, four quarters with one list of exceptions, the check, a flag for each NULL, and one bitmap for a range |
| From the operator to the file | Widening, removing the NULLs twice, bounds twice, narrowing, two samples, bounds and exceptions frame by frame, packing, copying and hashing for the sketch, boxed samples, and for a key comparing and routing row by row | A copy of the codes, filling in the NULLs, bounds twice, exceptions, packing, and hashing only while new values come |

## The roofline
The first 80 jobs of the night at scale 5 with seed 421, one at a time on two workers, under async-profiler after 160 jobs. They scan 406 million rows and write 50.5 million.
Each build ran once, within ten minutes of the others, while the machine had four times as many busy threads as cores. On the quiet machine 2ee9f2dc took a fifth to a quarter less.
The floors are estimates from prototypes without files, checks, exceptions or NULLs.

| ns a row | cbe1aa43 | 2ee9f2dc | Now | Floor |
|---|---|---|---|---|
| Opening, reading and checksums | 3.6 | 2.3 | 2.3 | 1.5 |
| Decoding | 8.7 | 6.8 | 3.6 | 1.6 |
| Filters and run-time filters | 2.0 | 1.6 | 1.1 | 0.6 |
| Collecting and encoding pages | 54 | 53 | 28 | 5 |
| Checks and statistics | 40 | 35 | 15 | 5 |
| Creating and writing the first copy | 10 | 8 | 7 | |
| Output checksums, ms in all | 541 | 605 | 299 | |

The profile is flat now. Reading from the page cache is 18% of a scan, sums of differences 7%, and checking codes against their bounds 3%. The sketch is 8% of a write, and no other step outside the kernel is above 7%.

## What each step gained
Every column of that night was written and read by itself, with up to 40 pages in a file in memory. Times are the least of 6 to 12 passes, in ns a value, weighted as the night uses the columns.
Equal runs differed by a tenth. Each line includes those above it. Order, routing and filters are not in it.

| | Write | Read | Tables, MB |
|---|---|---|---|
| 2ee9f2dc | 5.97 | 1.01 | 803 |
| One frame for a page, NULLs filled in, codes not widened | 4.16 | 0.65 | 795 |
| Each pass and exception must save more bits | 3.76 | 0.54 | 830 |
| Somewhat lower charges; NULLs removed once, codes collected as they are, sampled sketches, no boxes, no list of all rows | 3.42 | 0.50 | 824 |
| A page repeats the last one's choices; NUMERICs of mixed scales in bulk | 3.01 | 0.51 | 824 |

| Other steps | Gain by itself |
|---|---|
| Order is checked on codes by the vector units | About 340 ms of the night became 165. |
| A batch that is sorted by its range key routes only its ends | About 140 ms became under 14. The check of the order proves the rest. |
| Reading ahead starts at the second slow read | On busy cores single reads look slow, and about 190 ms went to reading cached files twice. |
| Nibbles with ranges for each position, instead of zstd | On ids of 79 bytes, reading fell from 44 to 24 ns, writing from 104 to 83, and the bytes by a tenth. Loops that the compiler vectorizes then made that 15 and 55. Ids that repeat take 8% more bytes. |
| Runs of 64-bit keys are stored once, and not for each half | Reading fell from 1.85 to 1.36 ns, and 22.2 bits to 19.5. |
| zstd's level 3 for words | TPC-H at scale 1 had grown to 0.751 of cbe1aa43's 283 MB, and this makes it 0.73. On ids the level only took 70% longer. |
| Aligned writes of 512 KB | In a small program, cached reads fell from 0.085 to 0.069 ns a byte after writes of 1 MB. No gain showed in the night. |
| The sketch's first pages take no branch | None that these measurements could show. |

## Values that pack badly
The goal of 1.5 times cbe1aa43 was not shown. With `--wide-values` at scale 2, the same 80 jobs took the workers 27.0 s at 6c424baec against 32.7 s, which is 1.2 times. That is one run of each on the busy machine,
before the nibbles' loops were vectorized. In the last round, scans, writes and checksums took 6.9 s against 9.7, and the compilers 4.5 s against 1.6.

## What the compiler vectorizes
These are ns a value for 4,096 values, on JDK 25 with AVX-512.

| Loop | ns | |
|---|---|---|
| Unpacking in 4, 16 or 32 parts | 0.054, 0.086, 0.148 | Each loop begins and ends with scalar code. So a page has quarters, not frames of 256. |
| Minimum and maximum of `a[i]`; of `a[i] - k` | 0.03; 0.84 | Only the first is vectorized. The decoder of wide numbers had the second. |
| Listing rows by `out[n] = i; n += bit`; by a bitmap | 0.77; 0.26 | Exceptions, runs, NULLs and ranges all use `RowBitmap`. |
| Summing differences singly; in pairs; by shifted vector additions | 0.28; 0.17; 0.51 | |

## What did not pay
- **Five or six bits a byte for long ids** (615b83ebd). Writing took up to half the time of zstd, but the bytes grew by 13 to 35%, and reading those cost what the decoding saved.
- **Mapping files.** A lasting mapping reads at 0.04 ns a byte and a fresh one at 0.05 to 0.08, against 0.07 to 0.085. That is too little for letting a slow disk hold up the collector.
- **Trying every transform before entropy coding** saved 1% of the bytes for half as much time again.
- **The compiler's flags.** Narrower vectors, no alignment and more inlining were all within the noise, or slower.
- **Reusing deleted files** was not built. Creating files took 12 ms a job at scale 1, but 89% of that was an ext4 without a journal passing over recently deleted inodes.
  Writing, syncing, renaming and deleting took another 10 ms, which only fewer files would lower.
- **Decoding only the selected rows** was not built either. We calculate that it wins below 3% of a page's rows, and the page must still be read and checked.

We had guessed that one frame for a page would cost bytes. It saved some, since sorted keys gain more from exact exceptions than trends lose. The Vector API was not tried.

## What it costs elsewhere
- A NULL that is filled in takes a value's bits, in up to a tenth of a page's rows. The levels for busy links do not fill.
- A page of dictionary text has the bounds of all entries between its least and greatest code. They are exact for sorted text, and may otherwise skip fewer pages.
- After a page without a new value, a field with under about 4,000 values has one row in 17 counted, until one is new. So very rare values are undercounted. Only costs depend on that.
