# Scattered copysets, and repair at the links' pace

**In short.** Only a copyset's third member is scattered. A dead machine is rebuilt over 48 links, and the yearly chance of a loss stays that of the ring.

## The problem
Copysets formed one ring, so a worker shared data with four others. Among twelve machines four sent and three received, and 1.4 TB would have taken over ten hours
however large the cluster. Repair also moved at most 64 MiB in each round, began 20 s after any death, and its placement was searched for inside the catalog's log.

## Which members to scatter
A link of 100 Mbit/s carries 31 GB an hour at 70%, so 1.4 TB needs 45 senders and 45 receivers. A home goes to one receiver, so a machine needs 48 places: it leads 16 homes.
One fewer for each of four workers would take 74 minutes.

We expected the loss of three copies to decide the design. It is under a hundredth of the risk. **Files that still wait for their third copy are the rest,** and their risk grows
with the number of pairs that hold first and second copies.

| 600 workers on 150 machines | Copysets | Pairs | Verdict |
|---|---|---|---|
| The ring | 600 | 600 | Repair takes 15 hours at 70%. |
| Six copysets for each worker, all members scattered (the design; not built) | 1,200 | 1,200 or more | Fewest copysets, but more pairs, so a higher yearly chance. |
| **The ring's pairs, each with four thirds** | 2,400 | 600 | Chosen, since the yearly chance outranks all else. |

`./stowage bench durability` runs the real placement code. Machines and disks each fail at 4% a year, 1% of the bytes have two copies, and a death is noticed in 8 s.

| | A machine's repair in minutes: mean, worst | Loss in a year: at three copies | At two | 1% of the disks at once: at three | At two |
|---|---|---|---|---|---|
| Ring, new | 889, 889 | 1.0e-7 | 1.68e-5 | 0.033% | 4.9% |
| Ring, a tenth of the machines replaced | 819, 889 | 1.0e-7 | 1.66e-5 | 0.033% | 3.5% |
| Ring, doubled from 75 machines | 830, 889 | 1.6e-7 | 1.67e-5 | 0.033% | 4.6% |
| **Scattered, new** | **56, 56** | 1.2e-8 | 1.68e-5 | **0.134%** | 4.9% |
| Scattered, a tenth replaced | 56, 56 | 1.2e-8 | 1.68e-5 | 0.134% | 4.9% |
| Scattered, doubled | 56, 72 | 1.2e-8 | 1.61e-5 | 0.134% | 4.9% |

The price is four times the chance under simultaneous failures. The times leave out the wait for a reboot, five minutes at this size. After replacements the ring is
better by under 1%, because its pairs happen to merge. A dead worker that is not replaced leaves about six more pairs behind.

## Keeping the pairs few as the cluster changes
| Try | Pairs: a tenth replaced; doubled | Worst repair, minutes | |
|---|---|---|---|
| Move places one by one, as the ring did | 1,286; 2,165 | 97 | The yearly chance rose by 16% after doubling. |
| Hand newcomers whole runs of an anchor's copysets | 673; 839 | 114 | Dropped. |
| Every home of a slice follows the pair of the slice's first home | 600; 599 | 111 | A replacement moved 113 to 204 places instead of 48. |
| **The same, and a new worker inherits a dead one's places** | 600; 599 | as above | |

Slices stay at one for each core, since more would multiply every job's tasks. Homes outnumber them from 16 machines on, and only groups with much data use them all.
The first home of each slice is balanced by itself, or tables with one slice for each core would be uneven.

Thirds lie at the distances 3, 6, 9 and so on along the ring. Steps of two looked as good for 150 machines. But on 24 the senders ahead of the dead machine overlapped those behind it.

## Outside the log
Commands only mark a placement as due. The catalog's leader computes it on the caller's thread, and logs the copysets that changed (`CommandProposer`). The design had a
coordinator do that. But a cluster's first table must not be placed before the last worker that has joined is counted, and only the leader knows that without a race.

## Pacing
24 workers in network namespaces hold 1 GB of tables, 129 MB of copies each, behind links that `tc` caps. One is killed. The fill is of all 23 links, headers included, from the first copy until
`system.tables` shows three copies. 21 receivers can fill at most 91%. Each line is one run on a busy machine.

| | Link | Fill | Busiest over the mean: sent, received |
|---|---|---|---|
| Topped up every 25 ms, to a fixed 16 MB for each worker | 2 Mbit/s | 48% | 1.68, 1.46 |
| To what the worker has carried in the last two seconds | 2 Mbit/s | 55% | 1.43, 1.11 |
| **The same, with thirds in steps of three** | 1 Mbit/s | **74%** | 1.22, 1.16 |

The last run was twice as long, so its tail weighs less. In mid-repair it filled 79 to 87%, against 68 to 81% in the run before.
A fixed window promised all of a slow link's files at once, so nothing could go to the holder that fell idle.

Repair takes whatever jobs leave of a link. Where they leave nothing, a lost or moving copy gets a quarter of the link's time, and a new file's third copy waits for its deadline. A link counts
as free from the first heartbeat in which nothing waited for it; before, that took ten seconds. The quarter is tested with a simulated clock, and was not measured under load.

**Third copies after a night still do not fill the links.** On eight workers at 8 Mbit/s, 80 freight jobs left 37.6 MB pending, and the last copy came 10.5 s after the last job. That is at most 45% of the links,
against 41% before, in one run. The cause was not found. Repair leaves an attempt's copies to its writers for three seconds, which weighs much in so short a drain.

Absent workers are awaited for 20 s, and a second more for each 250 MB that they hold, up to five minutes. That is about as long as rebuilding would take.

## Workers that could not be reached
Such a worker was left out for at least a minute. Now it is pinged twice a second, and so are its broken links, from the workers that met them. Four successes in a row bring it back.
A ping says nothing of a full or hung disk, so a worker that declined or hung still waits.
