# Checking the engine's fast paths

**In short.** The speed work added many paths that only tables of several pages reach. A model that had written none of them read them and compared them with PostgreSQL.
There was one bug that lost data, and two in how small clusters widen their tables. No query gave a wrong answer.

## The comparison
Each column changed its pattern every few pages: extreme and far-apart numbers, runs, NULLs, NaN and -0.0, NUMERICs of mixed scales, patterned and long text, and hot keys.
The same rows were stored in seven layouts. Random expressions, aggregates, windows, joins, set operations and sorts gave PostgreSQL 15's rows every time.
Order was not compared, nor the sign of zero, nor the trailing zeros in queries with groups, extremes or sliding frames.

| Rows | Cluster | Queries |
|---|---|---|
| 120,000 | 4 workers of 4 cores | 400 |
| 400,000 | 4 workers of 6 cores, with fingerprints and computed copies forced from here on | 400 |
| 400,000 | 3 workers of 400 MB. A third of the results were stored and read back. 15 jobs spilled. | 400 |
| 400,000 | The same, with each worker killed once. There were 75 retries, and 23 jobs spilled. | 300 |

## What was wrong
**A page could be written that nobody could read.** Steps of nearly 2^31 up and down lie close together once they wrap around. The encoder saw their wide range and expected exceptions, found none,
and wrote the empty list with the marker of a bitmap. Such a frame now has no list, and writing an empty one is an error. No release had the bug.
Reading the encoder did not find it, and neither did the comparison. `DataFileRoundTripTest` did, in a single run with a lucky seed.

**A first load that was overtaken logged a bug.** It had widened its empty table, which had rows by the time of its commit. The catalog refused it with an internal error, and the naive plan then stored it.
Clients saw nothing, so only the log showed it. It is now an ordinary conflict. All 31 cases of loads inside and beside transactions kept every row and gave the client no error.

**Loading a large table made other tables' stored joins stale**, since those tables followed it to its width. Building such joins again would need a record of which had been current.
On a small cluster all widths join in place, so their tables now simply stay. On a large one they still follow, and so does a table that outgrows its own width.
