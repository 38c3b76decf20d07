# The baseline

**In short.** The first commit that ran the whole night is tagged, and later versions are measured against it.

The tag `baseline` is commit 0df8a4f5377614a90bc0a34b9e04b94843b553e6, the first on which the whole night runs on a real cluster,
through real clients, with every answer checked. Later versions are measured against it, so `bench night` keeps its templates, its
options and its last line from here on.

    ./stowage bench night --workers 4 --worker-cores 4 --cpus 0-15 --scale 1 --jobs 200 --seed 101 [--system duckdb]

Six runs of each, in turn, on an otherwise idle 32-core AMD EPYC machine. All nodes and the driver share the 16 cores. Eight jobs run
at a time, after 200 others as warm-up. No answer was wrong and no job failed.

| Run | Jobs an hour | p50 ms | p99 ms | Longest planning, ms | DuckDB's jobs an hour | Ratio |
|---|---|---|---|---|---|---|
| 1 | 90,306 | 300 | 593 | 190 | 185,320 | 0.49 |
| 2 | 72,012 | 378 | 762 | 223 | 177,728 | 0.41 |
| 3 | 71,833 | 374 | 788 | 209 | 149,266 | 0.48 |
| 4 | 92,715 | 291 | 610 | 161 | 211,177 | 0.44 |
| 5 | 87,734 | 313 | 674 | 200 | 197,270 | 0.44 |
| 6 | 92,588 | 303 | 610 | 202 | 219,508 | 0.42 |

The 200 jobs shuffle 2,193 MB, which is 655 MB on the wire. Stowage keeps three synced replicas of each output, and DuckDB one
that is not synced. The same code varies by 29% between runs, so a gain must be larger than that or be shown by many runs.

On two cores of that machine, from a fresh copy, `./stowage demo` took 58 s after the build. Aware shuffled 14.1 MB where blind
shuffled 50.7, but sorted only 2% fewer rows.

## Where to look first
The last three are followed up in [plans.md](plans.md).
- **Warm-up.** With all four workers in one process and jobs run one at a time, successive rounds of 40 jobs took 82, 24, 22, 14,
  15, 12, 12 and 14 CPU seconds. A real cluster compiles the same code once in each process, and 200 jobs may not finish that.
- **Hashing the larger side.** To keep a small input's order for the output, `trip_loads` builds its table from 2.9M rows and
  probes with 0.4M. The cost of a hash table does not grow with its size, and groups of correlated keys are overestimated.
- **Sorted rows.** A segmented sort counts every row, and the search often picks one where blind would hash.
- **Conditions that can fail**, such as a division by a column, stay above joins instead of being pushed to their table.
