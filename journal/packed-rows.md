# Packed rows and narrow vectors

**Status: designed, not built.** Figures are measured at cbe1aa43 or with throwaway programs, in processor time.

## The problem
A job of the night costs 1,950 ms at scale 10, over an estimated floor of 230. [No profile shows one large cost](flat-profile.md), because all operators share three faults:
every value takes eight bytes, every result is a fresh array, and a row is copied at each step.

| Phase, at scale 10 | ms a job | Floor |
|---|---|---|
| Hash aggregates and joins | 347 | 57 |
| Exchanges | 221 | 20 |
| Reading, decoding and filtering | 280 | 39 |
| Merge joins, stream aggregates, windows and sorts | 369 | 40 |
| Encoding, checking and writing files | 304 | 26 |
| Collecting garbage | 128 | 5 |

## Options
| | Measured | Verdict |
|---|---|---|
| Tune each operator | No single change gave over a fifth | Exhausted |
| Reuse arrays only | About 15% | A part of the design |
| Generate code for each stage | 15% faster than precompiled kernels, and over three times slower on its first run | Not worth a compiler |
| The Vector API | A fifth faster, but 15 to 60 times slower under C1, and it turns off part of the ahead-of-time cache | Last, if at all |
| **Narrow codes, and rows that are packed once** | Seven templates took 641 ms against 6,047, without files, checks or spilling | Chosen. We count on 3.5 times. |

## The interfaces
- A **vector** of whole numbers is `base + step * code`, with codes of 32 or 64 bits and known bounds. Text is codes into a dictionary that lives as long as its file's row group, or plain bytes. NUMERIC's unscaled values are such a vector.
  An operator owns its output arrays until it is asked again, and whoever keeps rows copies them. The fuzzer overwrites lent arrays, to catch one that does not.
- A **row layout** is computed from the columns' bounds, which come from the files' statistics and are carried through expressions. It has the keys first, in an order-preserving form, so that one layout serves hashing and sorting.
  Short text lies in the row, and long text in the page's heap. A value outside its bounds ends the page, and the next has a wider layout.
- A **page** is a pooled array of rows with its layout. Task outputs, hash tables, sorts and spills all hold pages, so their memory is counted exactly.
- A sender packs each row once, into a **fine bucket** by the top bits of its routing hash. Buckets are nested as [partitions](placement-groups.md) are, so receivers are assigned after the stage has been measured.

## The open question
Today an output is partitioned only when its reader is known, and the plan may change its keys after measuring. So a sender buckets by the keys of the current plan. If the next plan broadcasts or gathers, it reads all buckets.
If it wants other keys or ranges, the pages are bucketed again, which costs what every exchange costs today. An ordered output needs a merge of its buckets, or one bucket.

## Order of work
`scanner_activity` first, through packed outputs, the exchange and the hash aggregate. If that does not gain four times in a real cluster, find out why before anything else. Then joins and sorts, then narrow vectors, then [pages on disk](page-encoding.md).
