# Where the night's time goes

## The question
[The run on 500 machines](target-mix-on-500-machines.md) only inferred that jobs wait for slow machines. On the customer's 600 workers, how much of a job's time is computing,
how much is the tail behind the slowest tenth, and how much is waiting that all workers share? One machine cannot tell, since it has no round trips and no uneven hosts.

## The method
Each task reports what it waited for, and the coordinator notes when each worker of a stage was called and had answered ([`system.stages`](../docs/explain.md#where-the-time-goes)). A job's critical path is its last stage, the last that ended
before that one began, and so on. `scripts/fleet/report` sums those paths, and the samples of every machine's `/proc`.

**The size.** 600 workers, as the customer has, of 1.1 GB each on 200 virtual machines of one core and 4 GB. Two coordinators had eight cores, and three catalog members two. TLS was on, and there were no caps, faults or second layouts.
The tables were 130 GB and not 70 TB, since a machine has 32 GB of disk. The target's 1,000 machines were not asked for: one such run costs most of the budget, which is kept for the finished design.

    ./stowage bench references mix.json --machines 200 --seed 2711 --duckdb-scale 10
    scripts/fleet/night ./stowage results URL,URL mix.json --jobs 2000 --seconds 360

That is the target's 100 jobs an hour for each machine, and twice the customer's rate. The large set had 12 different jobs and not 40, and the blind planner answered for it and for the medium one. Each figure is from one run.

## Before the work on slow machines
This is 5e6f2c0b0 with only the record added, as in 3b8059084. All 2,000 answers were right. That first record split a stage's repeats into rows of their own, which were joined again afterwards.

**Computing is 2% of a job's time, and the machines are half idle. About half of the time is the tail, and most of the rest is waiting for the slowest sender.**

| | Small | Its slowest 1% | Medium | Large |
|---|---|---|---|---|
| Jobs | 1,800 | 18 | 180 | 20 |
| **Typical job; slowest 1%, s** | **1.5; 17.4** | 22.8; 43.7 | **4.6; 45.5** | **14.4; 109** |
| **The limit for the typical job, s** | **0.06** | | **0.12** | **0.4** |
| Its processor s; MB sent; workers | 0.49; 4.3; 32 | 1.4; 27; 32 | 5.1; 60; 128 | 65; 406; 256 |
| *Phases: mean s until half; 90%; all workers had finished* | | | | |
| Scan | 0.04; 0.14; 0.41 | 0.08; 0.3; 2.2 | 0.11; 0.29; 1.1 | 0.47; 0.89; 2.5 |
| Exchange | 0.34; 0.52; 0.83 | 0.8; 2.7; 10 | 1.4; 1.9; 3.9 | 4.3; 6.4; 7.9 |
| Scan and write | 0.13; 0.37; 1.3 | 0.43; 1.2; 25 | 0.3; 0.77; 4.8 | 1.9; 3.8; 13 |
| Exchange and write | 0.67; 1.1; 1.9 | 4.3; 6.7; 16 | 1.9; 2.6; 6.3 | 15; 19; 27 |
| *% of the jobs' time, up to the 90%* | | | | |
| Computing | 2 | 1 | 1 | 2 |
| Reading disks | 0 | 0 | 0 | 0 |
| Receiving exchanges, which ends with the slowest sender | 19 | 15 | 16 | 43 |
| Syncing files and sending copies | 4 | 1 | 2 | 2 |
| Waiting for a core behind other tasks; behind other threads or the host | 3; 7 | 1; 8 | 1; 5 | 1; 5 |
| Waiting for calls and answers | 4 | 1 | 2 | 1 |
| *% of the jobs' time, otherwise* | | | | |
| **The long tail** | **45** | **66** | **63** | **40** |
| Admission and planning; the commit, with its ping of the holders | 1; 16 | 0; 7 | 0; 9 | 0; 5 |
| *Why the last were last, % of the tail* | | | | |
| A slower machine: its queue, stalls and calls | 51 | 27 | 35 | 65 |
| More work | 0 | 0 | 1 | 9 |
| A repeat, after a fault or for a slow worker | 6 | 11 | 6 | 9 |
| Waiting for others: a sender; the holder of a copy | 19; 24 | 30; 33 | 29; 30 | 18; 0 |

A job's limit is its tasks' processor time spread over the machines that it used, its bytes over their links at 100 Mbit/s, and 15 round trips of 3 ms.

**The night** took 382 s, of which the timetable fixed 360. Its jobs needed 5,079 processor seconds and 129 GB, which is 25 s of all cores and 52 s of all links at 100 Mbit/s. So the limit is about 140,000 jobs an hour.

**Pushed to 60,000 jobs an hour** for 150 s, it collapsed. The 2,500 jobs were all right, but took 351 s, which is **25,600 an hour, or under a fifth of the limit**. Small jobs took 9.7 s, their slowest 1% 95 s, and large ones 99 s.
There were 11,258 repeated tasks, and 141 GB counted as repeated beside 362 GB shuffled. That night's stages were not kept: our one query for all of them returned nothing.

| A worker's machine, % of its core | 20,000 an hour | 60,000 an hour |
|---|---|---|
| Tasks | 10 | 20 |
| Serving calls; the sockets' threads | 7; 5 | 11; 8 |
| Compilers, 15 minutes after the start | 7 | 8 |
| The rest of the workers | 2 | 4 |
| The kernel, the tunnel and others | 13 | 20 |
| Taken by the host: mean; most | 8; 41 | 13; 43 |
| Waiting for the disk | 0.1 | 0.1 |
| Idle: mean; least | 48; 3 | 17; 0 |
| MB a second sent; read; written | 1.8; 8.2; 2.1 | 3.6; 11; 5.5 |
| Sockets | 3,960 | 3,870 |

### What it corrected
- **Two machines of the 200 were last in 38% of all the tails' time.** The host took 40% of the worse one's core, and 15 threads waited for it. Yet it was called silent only now and then, so silence alone finds few slow machines.
- **A slow machine is waited for as a sender and as the holder of a copy as much as for its own tasks.** Moving its tasks alone would win a third of the time.
- Skew, admission, planning and disks were no part of it. We had guessed that admission was; it is, but only for loads.
- **The collapse is a storm of our own making.** A starved worker's full collection took up to 8.5 s, and every receiver that needed it then failed ([silent-peers.md](silent-peers.md)).
- Of the workers' samples, 11% were in the entropy coder and 6% computed copies, though no link was capped.
- The load took 464 s, and the system then regrouped 53 tables, which moved 92 GB.

## With the scheduler, workers' speeds and narrower jobs
This is fa93fc852, on 200 other machines, with the same tables and jobs. It lacks what came just after: tasks cut by their work, the cap on connections, 8 slices for a small set where it had 4, and an exact count of recalled bytes.
A night of 700 jobs warmed it, in place of the blind planner's answers. Those were kept from the first run, and all 7,554 jobs that ended agreed with them or with DuckDB.

**Typical jobs take half the time, and the tail is no longer the largest part of a small one. But every size is still 12 to 26 times its limit, large jobs repeat far more, and the cluster sustains only a fifth more.**

| | Small | Its slowest 1% | Medium | Large |
|---|---|---|---|---|
| **Typical job; slowest 1%, s** | **0.75; 11.9** | 13.7; 39.1 | **2.1; 19.3** | **10.5; 84** |
| **The limit, as above** | **0.06** | | **0.12** | **0.4** |
| Its processor s; MB sent; workers | 0.27; 5.4; 16 | 0.97; 41; 8 | 3.2; 68; 64 | 60; 451; 299 |
| *Phases: mean s until half; 90%; all workers had finished* | | | | |
| Scan | 0.09; 0.28; 0.34 | 0.9; 2.7; 2.8 | 0.15; 0.3; 0.61 | 2; 3.2; 3.9 |
| Exchange | 0.23; 0.47; 0.52 | 1.3; 5.4; 8.9 | 0.86; 1.2; 1.8 | 4.3; 6.7; 7.7 |
| Scan and write | 0.3; 0.83; 1 | 3.4; 8; 11 | 0.23; 0.66; 2.1 | 4.2; 5.8; 9.9 |
| Exchange and write | 0.48; 0.95; 1.1 | 4.6; 10; 10 | 0.97; 1.4; 2.4 | 12; 14; 16 |
| *% of the jobs' time, up to the 90%* | | | | |
| Computing; reading disks | 5; 1 | 3; 1 | 3; 1 | 3; 1 |
| Receiving exchanges | 16 | 16 | 18 | 23 |
| Syncing files and sending copies | 8 | 7 | 2 | 2 |
| Waiting for a core behind other tasks; behind other threads or the host | 21; 14 | 30; 16 | 3; 8 | 2; 7 |
| Waiting for calls; with no task, as before a repeat | 5; 2 | 2; 3 | 2; 4 | 1; **31** |
| *% of the jobs' time, otherwise* | | | | |
| **The long tail** | **14** | 9 | **43** | **29** |
| Admission and planning; the commit | 1; 13 | 0; 13 | 0; 14 | 0; 3 |
| *Why the last were last, % of the tail* | | | | |
| A slower machine | 56 | 51 | 59 | 53 |
| More work; a repeat | 0; 7 | 0; 0 | 3; 8 | 6; 20 |
| Waiting for a sender; for the holder of a copy | 10; 28 | 13; 36 | 12; 18 | 18; 5 |

A stage on fewer than ten workers has no tail by this measure, so part of the small jobs' tail has only moved into the other rows.

| | Before | After |
|---|---|---|
| At 20,000 an hour: the tasks' processor s; GB exchanged and copied; GB counted as repeated | 5,079; 129; 2.7 | 3,604; 167; **62** |
| Machines: % idle; in tasks; in compilers | 48; 10; 7 | 56; 6; 6 |
| At 60,000 an hour: jobs an hour done | 25,600 | 30,800 |
| Small jobs there: typical; slowest 1%, s | 9.7; 95 | 3.8; **109** |
| Large jobs there, typical s; GB counted as repeated | 99; 141 | 32; 112 |
| Machines there: % idle | 17 | 31 |
| The load, s; GB regrouped after it | 464; 92 | **492**; under 1 |

More bytes were sent because free links no longer make workers code hard. The repeated bytes include blocks that a recalled task had never fetched, by a fault of the count, but the large jobs' 31% without a task are real.

### What stands in the way
1. **Large exchanges still start again.** One silent or slow sender makes hundreds of receivers give up: a load lost 311 tasks in a stage of 256, and its workers then had no task for 38 s. Workers logged 81 late heartbeats.
2. **Narrow groups queue.** The busiest small set had 37% of all jobs on four slices, and was not widened within the run. Waiting for a core became a small job's largest part, while the fleet was over half idle.
3. **Busy is taken for slow.** During the load workers were called slow 430 times, nearly always because their tasks waited for the processor, probably behind their machine's other workers.
4. **Serving waits behind computing.** We gave the threads of tasks and compilers a niceness of 10 from outside, and ran the night of 60,000 again. Small jobs of its first minute took 1.8 s and their slowest 1% 13 s, against 2.2 and 53.
   That is one run on warmer workers, and workers were called slow 1,670 times in it, so it is not built yet.
5. **The catalog's leader can collapse, and did not recover.** In that last night it stopped answering in time after 168 s, and still did so three minutes later, when we ended the run with 146 jobs unfinished. It had two cores and only the quick compiler.
   26,204 reads waited for the state's lock, far more than there were callers: a caller gives up after 2 s and asks again, and its first read stays in the queue. Snapshots for system tables took most of the time under that lock.
   Our own export of `system.stages` may have set it off. Reads whose callers have gone must be dropped, and their number bounded.
6. The commit, with its ping of the holders, is an eighth of a small or medium job.

## One worker on each of 130 machines, with capped links and faults
**The question.** The two runs above had three workers on each core, free links and no faults. The target has one worker on each machine, links of 100 Mbit/s, pauses and kills. Does the scheduler hold there, and what limits the rate?

This is 0062ef1b7, with the tables of the runs above. Each worker had 2.8 GB, and each catalog member four cores. All 5,083 answers were right, and no job failed.

**At the target's rate for each machine it meets the goals for latency, also under faults. It sustains about four times that rate, which is half of the limit. A pause still cost a large job its whole exchange.**

| 13,000 jobs an hour, links of 100 Mbit/s | Small | Medium | Large |
|---|---|---|---|
| Typical job; slowest 1%, s, before the faults | 0.55; **3.7** | 1.5; 5.5 | 3.8; 5.7 |
| The same from the first fault on | 0.94; **9.2** | 2.1; 12.2 | 24; 47 |
| GB exchanged; counted as repeated | 6; 0.4 | 6.3; 0.2 | 15; **47** |

The faults came within 135 s: two pauses of 8 s, a machine destroyed, a coordinator and a catalog member killed, and a rack of 20 cut off for 40 s. The load took 270 s with all cores busy, mostly generating rows.

| 60,000 jobs an hour for 120 s, the same links | Small | Its slowest 1% | Medium | Large |
|---|---|---|---|---|
| **Typical job; slowest 1%, s** | **2.8; 18** | 21; 41 | **5.5; 40** | **20; 72** |
| Its processor s; MB sent; workers | 0.25; 3.7; 16 | 1.2; 60; 15 | 3.1; 56; 64 | 32; 430; 128 |
| Exchange and write: mean s until half; 90%; all workers had finished | 1.3; 2.8; 3.2 | 7.9; 18; 20 | 2.2; 3.8; 6.6 | 8; 14; 20 |
| *% of the jobs' time* | | | | |
| Computing | 2 | 2 | 2 | 2 |
| Receiving exchanges; syncing and sending copies | 23; 27 | 28; 33 | 22; 10 | 22; 19 |
| Waiting for a core behind tasks; behind other threads or the host | 15; 5 | 12; 8 | 5; 5 | 12; 3 |
| Calls, and having no task; the commit | 6; 7 | 2; 1 | 3; 5 | 4; 2 |
| The long tail | 15 | 14 | 48 | 36 |
| *Why the last were last, % of the tail* | | | | |
| A copy; a sender; its queue; more work or a repeat | 48; 9; 37; 2 | 47; 29; 23; 0 | 34; 24; 33; 5 | 45; 5; 27; 20 |

Nothing was repeated, and about 55,000 jobs an hour ended while they arrived. With the last large job's end, 53 s later, the night did 40,900.
Its 102 GB would take 63 s of all links, and its tasks 29 s of all cores, so **the limit is about 114,000 an hour**.
The machines' cores were 51% in the worker, 20% in the kernel and the tunnel, 8% taken by the host and 21% idle. Their links were 42% full.
Of the workers' samples, tasks had 43%, coding pages 22%, Netty 12% and the optimizing compiler 8%. The queries that check the outputs were a fifth of the tasks' time.

## One worker on each of 493 machines
**The question.** What grows with the cluster: exchanges among hundreds of workers, the coordinators' cost for a large job, heartbeats and connections? 130 machines cannot tell, and this size has [a baseline](target-mix-on-500-machines.md).

There were three coordinators of eight cores, and three catalog members of four. The tables were 330 GB. The small sets took turns at six seeds, the two medium ones shared one, and the large set had 12 different jobs.
Jobs arrived at 50,000 an hour for 300 s, on links of 100 Mbit/s. From 160 s on a worker paused for 8 s, a machine was destroyed, a coordinator and a catalog member were killed, and a rack was cut off for 40 s.

The first night ran 94f4425a8. The second ran 6a7d45087 with two later commits on placement and compilers, four minutes after all nodes had restarted on it. All 10,033 jobs that ended were right, and none failed.

**Small jobs' slowest 1% takes 13 to 16 s, where it took 57 without a cap. That misses the goal of 10, mostly while a large exchange runs. The cores are two thirds full, and at 1,000 machines this mix will fill them.**

| Typical job; slowest 1%, s | 04b6a0b5, free links | First night | Second night |
|---|---|---|---|
| Small, before the faults | 5.7; 57 | 1.4; **15.8** | 1.1; **13.3** |
| Small, from the first fault on | ; 93 | 1.9; 15.4 | 2.4; **38.8** |
| Medium, before | 22; 127 | 5.4; 27 | 4.6; 28 |
| Large, before; typical from the first fault on | 124 | 14; 76; 28 | 18; 91; 38 |
| GB exchanged; copied; counted as repeated | | 221; 144; 145 | 223; 169; 134 |
| The tasks' processor s, and their checks' | | 21,700 and 5,300 | 23,700 and 5,600 |
| The night, s; jobs an hour | | 375; 40,000 | 424; 35,400 |

Repeated bytes are counted before coding, so they compare with the 1,130 GB shuffled, of which they are 13% and 12%. The baseline's typical times are of its whole night. **The limit** for the first night is 59 s of all links and 55 s of all cores, or about 250,000 jobs an hour. For the typical small job it is 0.06 s, and for the large one 0.6.

| First night | Small | Its slowest 1% | Medium | Large |
|---|---|---|---|---|
| Its processor s; MB sent; workers | 0.36; 3.8; 16 | 0.83; 13; 20 | 5.2; 64; 64 | 192; 1,121; 464 |
| Scan: mean s until half; 90%; all workers had finished | 0.08; 0.3; 0.5 | 0.2; 0.9; 1.8 | 0.3; 0.8; 1.4 | 2.1; 3.7; 5.7 |
| Exchange and write | 1.1; 2.3; 3.1 | 3; 7.4; 12 | 3.1; 5.2; 7.7 | 9.1; 12; 21 |
| *% of the jobs' time* | | | | |
| Computing | 3 | 1 | 3 | 4 |
| Receiving exchanges; syncing and sending copies | 28; 9 | 30; 3 | 23; 7 | 19; 7 |
| Waiting for a core behind tasks; behind other threads or the host | 8; 7 | 7; 4 | 9; 6 | 10; 4 |
| Calls, and having no task; the commit | 6; 12 | 3; 10 | 5; 9 | 9; 6 |
| The long tail | 27 | 42 | 36 | 42 |
| *Why the last were last, % of the tail* | | | | |
| A copy; its input; its queue; more work or a repeat | 32; 34; 22; 6 | 23; 52; 19; 5 | 33; 19; 24; 15 | 25; 17; 17; 37 |
| The same in the second night | 11; 26; 46; 7 | | 14; 21; 45; 14 | 22; 8; 40; 24 |

The stages are those of a third of the jobs and of all that took over 6 s, so these shares lean towards the slow ones. The machines' cores were 41% in the worker, 19% in the kernel and the tunnel, 8% taken by the host and 32% idle. Their links were 22% full.
The load took 340 s on free links.

### What stands in the way
1. **The mix grows faster than the cluster.** Large jobs become both larger and more frequent, so a machine of 1,000 has twice the large jobs' work of one of 500. Coding pages took 22% of the workers' samples and computed copies 13%, while links were mostly idle.
2. **A large exchange holds up small jobs.** In the slowest, one receiver waited 10 to 19 s for a few megabytes while the others waited half a second.
   In the second night that was 70% of the waits of the small jobs that took over 9 s before the faults, on about ten workers. Our guess, not yet tested: a large job's requests, which two slow peers hold for seconds,
   fill the receiver's whole window (`TransferRequestQueue.hasRoomFor`). Requests that are long overdue could stop counting against it.
3. **A task that waits behind other jobs' tasks was not moved.** In the load one waited 75 s while 97% of the workers were idle. [It is now](crowded-workers.md), which no fleet has yet shown.
4. **A relay that is made again fetches its group's whole input through one link,** which took up to 60 s. Most repeated bytes are of one template, `handovers`, whose exchange is 120 GB before it is coded.
5. **A restart under load is slow.** In the first minute after it, tasks took four to five times their processor time, and some small jobs 40 s.
6. A fifth of the catalog leader's time went into [snapshots that no query needed](catalog-costs.md#reads-that-pile-up).

### A member that had diverged
In the second night the killed member was the leader, and no job ended for 30 s. The new leader said that the catalog had gone back in time. Then the lead changed again, and all went on. So one member's state differed from the others', since that verdict is logged and would otherwise have stopped all three.

The likely cause is our own swap of two unreleased builds of one cluster version. The second has the audit and the first does not, so each member gained other records as it replayed the log from its own snapshot. The command that archives the audit then fails on some members only.
A released log does not do that, since the audit begins with the logged change of version. We did not reproduce it. A new local cluster of the second build archived its audit, had each member killed twice, and showed nothing. **Nothing compares the members' states while they run,** so a divergence shows only when that member leads.

## The target's run
**The question.** Over the target's full 15 minutes, with faults, do small jobs meet their goals now that [stalled requests](flow-control.md) hold up no others and [small repeats](repeats-on-slow-links.md) are allowed on full links?
And at what rate does the backlog grow? Only separate machines have the uneven hosts and the exchanges among hundreds of workers on which both depend.

This is a44cbb0f1, on 493 other machines, with the tables and jobs of the run above. 1,000 machines were not asked for: starting, loading and running so many takes over 600 core-hours, and 545 were left. This run took 429.
After a load of 357 s on free links and 1,000 jobs to warm up, the links were capped and three nights ran in a row. All 22,075 answers were right, and no job failed. Each figure is from one run.

In the first night, from 470 s on, two workers paused for 8 s, a machine was destroyed, a coordinator and the catalog's leader were killed and restarted, and a rack of 20 was cut off for 40 s.
The count of workers that were up fell only for the destroyed machine and the rack.

**The goals hold during faults, and for large jobs. Without faults small jobs' slowest 1% takes 13 s, against 10, and all of those ran beside one template's exchange. At 100,000 jobs an hour the backlog did not grow in three minutes.**

| Jobs an hour offered; for how long | 49,300; 900 s, with faults | 75,000; 180 s | 100,000; 180 s |
|---|---|---|---|
| Small: typical; slowest 1%, s | 0.74; **13.0**, and with faults 0.98; **17.7** | 1.1; 15.8 | 1.8; 15.3 |
| Its slowest 1% while no `handovers` of the large set ran | 3.8 | 3.2 | 4.9 |
| Small jobs over 10 s; those beside such a job | 340; 340 | 100; 100 | 167; 167 |
| Medium | 2.6; 24, and with faults 4.0; 31 | 3.9; 29 | 6.1; 40 |
| Large | 12; 72, and with faults 24; 148 | 25; 164 | 38; 143 |
| Jobs an hour that ended between 60 and 180 s | | 73,900 | 101,300 |
| The most that were unfinished, looking every 20 s; at the last arrival | | 123; 80 | 191; 72 |
| The last job's end after the last arrival, s | 8 | 104 | 105 |
| Jobs an hour, to the last third copy | 48,685 | 46,797 | 58,785 |
| GB shuffled; counted as repeated | 3,170; 263 | 962; 122 | 1,282; 96 |
| GB exchanged on the wire; copied | 598; 359 | 184; 137 | 255; 258 |
| Machines, % in the worker; the kernel and the tunnel; taken by the host; idle | 33; 18; 7; 43 | 38; 20; 8; 33 | 45; 24; 10; 21 |
| Links, % full | 25 | 36 | 46 |

Of all small jobs 72 to 87% ran beside such a job, so the overlap alone proves little. But the slow small jobs of the second night arrived in two bursts, each within ten seconds of the start of its exchange, and ended with that exchange.

**The limit.** The last night's bytes would take 83 s of all links, and its tasks and their checks 47 s of all cores, so the limit is about 215,000 jobs an hour, and the rate reached is within 2.1 times of it.
We did not find the rate at which the backlog grows. With a fifth of the cores idle it is probably about 125,000, and three minutes cannot show a slow growth. The typical small job's limit is 0.06 s, and the large one's 0.6.

| The night of 75,000 | Small | Its slowest 1% | Medium | Large |
|---|---|---|---|---|
| Its processor s; MB sent; workers | 0.27; 3.6; 16 | 0.5; 16; 22 | 3.7; 63; 65 | 150; 1,214; 481 |
| Scan: mean s until half; 90%; all workers had finished | 0.04; 0.17; 0.31 | 0.08; 0.5; 1.4 | 0.07; 0.23; 0.69 | 5.1; 5.7; 7.6 |
| Scan and write | 0.19; 0.58; 0.9 | | 0.7; 1.5; 3.3 | 4.4; 6.8; 14 |
| Exchange and write | 0.63; 1.5; 1.8 | 3.8; 12; 15 | 2.1; 3.8; 5.6 | 8.8; 12; 19 |
| *% of the jobs' time, up to the 90%* | | | | |
| Computing; reading disks | 3; 0 | 0; 0 | 3; 0 | 3; 0 |
| Receiving exchanges; syncing and sending copies | 34; 12 | **64**; 2 | 29; 8 | 29; 6 |
| Waiting for a core behind tasks; behind other threads or the host | 6; 6 | 2; 2 | 8; 5 | 6; 2 |
| Calls, and having no task | 8 | 2 | 2 | 4 |
| *% of the jobs' time, otherwise* | | | | |
| The long tail; planning and the commit | 25; 7 | 27; 1 | 42; 3 | 46; 4 |
| *Why the last were last, % of the tail* | | | | |
| Its input; a copy | 35; 18 | **73**; 4 | 38; 18 | 31; 31 |
| A slower machine: its queue, stalls and calls; more work or a repeat | 43; 3 | 20; 3 | 38; 7 | 26; 12 |

No machine was last in more than 1.6% of the tails' time, where two had had 38%. The first night's record of jobs was lost, since our one query for it was too large, so these shares are of the second. The script now asks in parts.

### What stands in the way
1. **Small jobs still wait for input beside a large exchange,** for 10 to 19 s. So the receiver's window, which we had [blamed and changed](flow-control.md), was not the only cause. The slowest 1% was 13.3 and 15.8 s before, and is 13.0.
   Our next guess is the sender. `CodingTurns` ranks a request by what its job has already been sent, so the first requests of a large exchange all rank as small, and its longest wait is 10 s.
   A sender's full link also gives a small job only one connection's share. Record at the sender how long each request waited for what, and rank by the bytes that a job has there.
2. **That exchange is also most of the repeated bytes:** 120 of 122 GB, and 88 of 96, without any planned fault. One such stage lost 757 tasks, and we did not trace why. Those jobs make the night's end up to 105 s late.
3. **Its scans have 493 tasks on 400 to 425 workers,** so their last worker takes two to five times as long as the typical one.
4. **At 1,000 machines this mix has twice the large jobs' work for each machine.** That is the load of the last night here, which left a fifth of the cores idle. Exchanges among twice as many workers are untested.
