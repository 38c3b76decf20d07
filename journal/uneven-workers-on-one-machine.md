# Uneven workers on one machine

[The run on 500 machines](target-mix-on-500-machines.md) found two faults that no line of [the scoreboard](scoreboard.md) showed. Jobs waited for their slowest machine, and long jobs did not
survive pauses. `late-fault` has one fault in a job of ten seconds, so it never meets a second one. `uneven-fleet` and `long-job` were added for these; [the manual](../docs/benchmarks.md#slow-pausing-and-restarting-workers) describes them.

## Choices
**A slow worker is stopped by signals for 75 ms in every 100.** The busy loops of `late-fault` need a pinned worker, and would slow both workers of a shared core. Signals are harsher in one way, since a call may wait for 75 ms.
One shell sends a second's signals and resumes the workers however it ends, so a benchmark that is killed leaves no stopped process.

**A phase is compared with the healthy phases on both sides of it,** because the workers go on getting quicker for minutes. A first script warmed them too briefly, and its healthy phases differed by over twice.

**The long job grows by its work for each row.** There were three ways to a job of ten minutes on 48 workers.

| Way | Result |
|---|---|
| More rows in the job of `late-fault` | Not built. By calculation it needs over ten billion rows, and would measure the one disk. |
| The self-join of `small-beside-large` | Not built. It has one stage and no exchange, so it cannot show whether finished stages are kept. |
| Hash a longer text before each join | Chosen. There are only 1,000 different texts, so the expected answer is cheap to compute. |

## Figures
These are of a script that `uneven-fleet` replaces, with the same tables, jobs and faults, at 04b6a0b5 on an idle machine with 48 workers and seed 2. No job failed or was wrong.

| Phase | Wide jobs' mean | Small jobs' 95th percentile | Repeated |
|---|---|---|---|
| Healthy, three times | 1.6; 1.5; 1.4 s | 0.70; 0.55; 0.51 s | 0 |
| Three workers at a quarter of their speed, which is 5% of the capacity | 2.3 s, or **1.43 times** | 0.66 s, or 1.1 times | 0 |
| A pause of 10 s every 20 s, which is 1% | 2.3 s, or **1.54 times** | 5.1 s, or **9.7 times** | 3.8 GB |

The version that was warmed too briefly gave 2.63 and 1.4 for slow workers, and 1.79 and 5.2 for pauses.
**One machine shows only a small part of the fleet's loss.** It has a twentieth of the workers, no round trips and no tunnels, so passing here is necessary and not sufficient.

**The two lines have not been run at their full sizes.** They were tried on three and four workers, on a very busy machine, so these single runs show only that the commands work.
`long-job` had 400,000 rows and a fault every 6 s, of which a pause lasted 3 s.

| Build | Healthy | Kills | Pauses | Restarts |
|---|---|---|---|---|
| abeb0c616, pinned to two cores | 10.9 s | 2.46 times, with 4 faults | 2.23, with 4 | 1.25, with 2 |
| 04b6a0b5, not pinned, with twice the work for each row | 10.3 s | 9.45, with 5 | 1.44, with 3 | 10.4, with 5 |
| 1047c4c45 | 8.1 s | **4.62** | 1.72 | 1.39, with 1 |

The rows are not comparable, since their jobs, their cores and the machine's other load differed. At 04b6a0b5 the job ended only long after the kills and the restarts had been cut off, at four times its healthy time.
At 1047c4c45 that was still so for the kills.
