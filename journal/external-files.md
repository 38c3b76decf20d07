# Reading external files

## The problem
All loading went through one client and one coordinator. 493 MB took 24 s, which makes 24 to 40 days for 70 TB. The same load cost only 32
processor seconds, so the funnel was the obstacle, and not the work.

## How a plan reads files
| Option | For | Against |
|---|---|---|
| A new leaf operator | It cannot be mistaken for a stored table. | Reasoned: `GenerateSeries` is named in 42 classes, and this leaf would also need filters, column pruning and, for Iceberg, layouts. |
| Copy the files into a temporary table first, as COPY FROM does | No change to planning | Reasoned: every byte is written once more, and no filter or layout of the source helps. |
| **A table that exists for one attempt, read by the ordinary scan** | Rewrites, search and checker work unchanged. | Whatever trusts a table's statistics must be found. |

Only two places trusted statistics for more than estimates: the checker's "no NULLs", and the byte bound's proven sizes. Both now ask
`Table.isExternal`. Key ranges are left unknown. So a broadcast beside an external scan is paid for by counting its rows, as for a filtered table.

The table's name is the text of the call. It therefore passes through every lookup, and reads well in EXPLAIN.

## Pinning
A task that runs again must give the same rows. Each attempt lists the files once, with size and ETag or time of modification. Every read
compares them *after* it has its bytes. We compare the reply's ETag ourselves, because a store may ignore `If-Match`. A file that is
rewritten with the same size within one tick of its file system's clock is not noticed.

A missing or changed file fails the job at once. A store that cannot be reached is treated as a fault of the worker, which may be the one
that is cut off. Other workers try, and the next attempt's listing then reports the error.

## Which files decide the columns
The first file, or a sample, would silently lose a column that only some files have. So every footer is read, 32 at a time, and the result
is cached by version. For 5,000 local files, planning took 1.5 s at first and 0.3 s from the cache, on a busy machine. At 50 ms for each
footer in S3, 270,000 files would take seven minutes (reasoned), which breaks the three seconds allowed for planning. Declaring
all columns avoids that. Reading the footers on the workers would be better, and is not built.

Inferring CSV types from all rows, as the client does, would read the data twice. We sample 16 MB, and the workers hold all other rows to
the rules of the inference. Without that, `007` would become 7, and a time of day would be cut off a date, without a word.

## Splitting CSV
A range that starts in the middle of a file cannot know whether it starts within quotes.

| Option | Outcome (all reasoned) |
|---|---|
| Never split | One large file is read by one core. |
| Count the quotes in a first pass | Exact, but the data is read twice. |
| Guess from the text near the cut | Wrong rows if a quoted value looks like CSV |
| **Cut at the next line break, and let the range before prove the cut** | That range ends within quotes exactly if the cut was wrong. The job is then planned again with whole files. |

The proof needs every range to be read to its end, so a stage with a LIMIT does not split text. Any bad value in a range also leads to
the second plan, since a wrong cut may be its cause. That gives errors their true line numbers, at the price of a slow second try.

## Memory
We use Hardwood for other writers' Parquet. By default it fetches 128 MB of a column at once and decodes eight pages ahead. We set 4 MB and two
pages, through system properties that are not part of its interface. A test guards the size of the requests.

**Wrong guess:** that this bounded its memory. A file from DuckDB with row groups of 3 million rows has pages of 100 MB, and it killed all
four workers of 512 MB, one after the other. A page must be decoded whole. Readers now estimate a row group's memory from its page counts or its
first page's header. Those above 16 MB take turns within two fifths of the heap, and one that cannot fit fails its job. The same file now
fails in 2 s with its name, and its other columns load. 3.2 GB of text from a dictionary of three long values is read in 0.5 s by those
workers, since each value is copied once for a batch.

## Speed
`./stowage bench load` gives each worker 2 million rows of eight columns, and pins it to a core. A cluster of one worker cannot publish a
table, so "one worker" is a third of a cluster of three, which writes the same three copies. These figures are from a machine at a load of
90 to 100 on 32 cores, with one shared disk. They show the cost, and say little about scaling:

| Layout | Workers | Seconds | Workers' processor seconds | MB/s | Times one worker | Hours for 70 TB on 600 one-core workers |
|---|---|---|---|---|---|---|
| As read | 3 | 2.42 | 6.1 | 96 | 3 | 1.0 |
| As read | 6 | 3.35 | 14.5 | 139 | 4.3 | 1.4 |
| Hashed and sorted | 3 | 3.85 | 9.4 | 68 | 3 | 1.4 |
| Hashed and sorted | 6 | 4.57 | 20.8 | 118 | 5.2 | 1.65 |

[On a quiet machine](earlier-runs-on-one-machine.md#loading), 16 workers reached 9.1 and 12.1 times half a cluster of two.
The hours are arithmetic, and assume that the source and the network keep up. Each worker receives 117 GB from the source and twice that
in copies, which takes 47 minutes at 1 Gbit/s before any exchange.

A worker that was killed during a load of CSV, and another during an export, cost retries, and the rows read back were right.
