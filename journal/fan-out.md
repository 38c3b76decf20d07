# Fanning out by the work

**Decision.** The workers, tasks and calls of a stage follow its bytes and the load, and never the size of the cluster.

## The problem
On [500 machines](target-mix-on-500-machines.md) the median small job had half a second of work, met 32 workers and took 5.7 s. On one machine, TPC-DS cost 71 processor seconds on eight workers and 40 on two.
