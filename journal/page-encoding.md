# One encoding, and copies that are computed

**Status: designed, not built.** Figures are measured at cbe1aa43 or with throwaway programs, unless they are marked as calculated.

## The problem
With enough jobs waiting, capped links are 85% full, so only fewer bytes give more jobs. Of a round's 225 MB, 152 were copies of outputs and 60 exchanges.
Tables and exchange blocks have separate encoders, of about 1,200 lines each. A hard disk costs 3.5 times the time while it moves a quarter of what it could, in requests of about 160 KB.

## Encoding
Each line includes those above it. Sizes are percentages of today's files.

| | Freight outputs | Outputs of public flight data | ns a value, trying every choice |
|---|---|---|---|
| Frames of reference, differences, text dictionaries | 94 | 103 | 13 |
| Common divisors, and DOUBLEs as decimals | 79 | 68 | 14 |
| Dictionaries and runs for numbers | 68 | 51 | 63 |
| Entropy coding | 57 | 42 | 102 |
| Prediction from another column | 55 | 35 | 161 |

zstd over today's files reaches only 83 to 87 on freight. Keeping Parquet on disk and recoding it for the wire would save the same bytes on links, but nothing on disks, and would cost a third encoder.
Nobody else can read our stored files correctly anyway, because of deletion vectors and narrowed columns. So one page format serves tables, spills and the wire, and Parquet remains for old files and for what leaves the cluster.

- A page has a **level**. The cheapest decodes straight into [narrow vectors](packed-rows.md), since a frame of reference with a divisor is that vector. Higher levels are chosen when the link or the disk is the limit and cores are idle.
- The choice within a level depends only on the page's values. A writer records its levels and row groups, so another worker can write the same bytes.
- A column's pages of many row groups lie together, up to a few megabytes, so a scan of few columns reads in large requests. Every page and the index have checksums.

## Copies
58% of the night's output bytes come from jobs without an exchange, whose inputs are on all three holders.

| Option | Gain by itself, calculated | Verdict |
|---|---|---|
| **The other holders compute their copies** | 1.70 | Chosen. It leaves three equal, synced files. Two clusters already wrote files that differed only in their names. |
| Two copies and lineage | 1.56 | Two losses would mean recomputing, from inputs that must be kept. |
| Stripes with parity | 1.37 | No second machine has the rows, so co-location is lost. |
| References to the input's columns | At most 1.36 | It pins the inputs, for the same bytes. |

Computing pays below about 45 Mbit/s for each idle core, so the writer decides for each task, from its time and bytes. A computed copy counts only if a strong checksum equals the writer's; CRC32C is too weak for that. On any doubt the bytes are sent.
All steps together give 3.2 times on paper, so the target of three has no slack.
