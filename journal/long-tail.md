# The long tail of the engine's profile

**In short.** No phase is far from its floor by itself any more, so the rest is many small changes. The largest gain was to undo a loss: folds hashed sorted input that they could not shrink.

## How it was measured
Two workers of four cores ran the freight night at scale 10 (40 jobs, seed 421) and TPC-DS at scale 2, under async-profiler, on a shared machine with a load of 30 to 130.
There the workers took 0.97 to 1.00 of the processor time of 04b6a0b5 on the night, although [the five kernels](five-kernels.md) were in. Three jobs had become slower:
`trip_loads` (1,880 to 2,796 ms), `customer_billing` (273 to 512) and `daily_cash` (138 to 292). All three had gained [folds](folded-joins.md) that removed under 4% of their rows.
