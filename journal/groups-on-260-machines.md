# Co-location groups on 260 machines

## The question
On one machine, 128 workers now cost under twice the processor time of 8. But 32 cores cannot run 1,040 workers at their pace. With the one set of tables on which cbe1aa43 did 9,538 jobs an hour,
do 260 machines reach 100,000? If not, is the limit the group's width, the workers or the control plane?

## The run
One run at 4e6b69bf, on 260 virtual machines of one core, each with four workers of 800 MB. Three catalog members and the coordinator shared a machine of eight cores. The client had one of four, whereas at cbe1aa43 it shared theirs.
TLS was on, links were not capped, and there were no second layouts. The machines' speeds differ by up to a factor of two, and their tunnels use their cores.

    ./stowage bench references answers.json --scale 5 --seed 741 --jobs 80
    ./stowage bench arrivals answers.json --url URL --jobs 160 --seconds 0 --at-once 60 --users 20
    ./stowage bench arrivals answers.json --url URL --jobs 8000 --seconds 0 --at-once 240 --users 20 --no-load

**97,635 jobs an hour, to the last third copy.** All 8,000 were right, and none fell back to the naive plan. The median took 4.7 s and the 99th percentile 24 s. The 160 cold jobs ran at 22,855 an hour.
The figure of cbe1aa43 is of only 240 jobs, 60 at a time, so a part of the tenfold gain is warmth and concurrency.

| Minute | 0 | 1 | 2 | 3 |
|---|---|---|---|---|
| Jobs sent, in thousands an hour | 74 | 89 | 96 | 123 |

The large tables formed one group of 64 slices, with 1,087 files in all against 13,819. A job used 62 workers, and one sampled machine had 1,000 sockets against 7,300.

## What limits it
- **The workers.** After a minute the median machine was 83% busy. The coordinator took 2.3 cores, and the catalog 1.7.
- **Not their operators.** On one of the busiest machines, tasks had a fifth of the core. The compilers had 14%, the threads that serve calls 21%, and the tunnels about 20%.
- One of that machine's four workers did all its work, so the other three never warmed up.
- The class with the most samples was `EntropyDecoder`. A worker that waits for its machine's one core seems to take that for a full link, and to ask for harder coding. That cause is a guess.
- 7,327 tasks ran twice. The coordinator's log gave one reason only, that a worker was much slower than the others. A task that waits behind other jobs' tasks counts as a straggler.
- Each output is checked by a query on 48 workers, whose cost is in these figures.
