# Testing the promises on real processes

**In short.** Clients record everything that they send and receive, and a separate checker compares the record with each promise.

`./stowage bench faults` runs a night while nodes fail. Unless marked as quiet, the figures below are from one 32-core machine that
other work kept at a load of 60 to 150. Counts and verdicts stand; times and rates say little.

## The design
- **Recording and checking are separate.** Clients write every sending and reply as a JSON line, and every table that they read as
  a CSV file. The checker gets that folder and nothing else. It replays the recorded queries on DuckDB, so `record` can run on one
  machine and `check` later on another. Its own tests are hand-made histories, each paired with a similar history that is correct.
- **Lost, doubled and misplaced rows are made visible by the data.** Each INSERT or replacement writes a tagged batch whose count
  and sum are known. It is read through a join in which every row has a partner, while both tables are re-split and re-laid-out.
- **Each freight job is run again under `naive`**, and its bytes and its own claimed bound are compared with that run's.
- **Partitions on one address.** Nodes of `stowage up` all use the loopback address, so a packet does not say who sent it. A
  namespace for each node would have meant a second way to start a cluster. Instead the harness restarts each node under a group id
  of its own, which nftables can match, and runs in network, mount and process namespaces of its own. (Reasoned; only this was built.)
- **Each fault must have a visible effect,** such as the packet filter's counter, the kernel's process state, ENOSPC, or a damaged
  file that the node discarded.
- **Faults stay within what is promised:** one disk of each role is destroyed at a time, and the next only when `min_copies` is 2
  again.

## Runs
`./stowage bench faults --seed 2`: six workers, two coordinators, three catalog members, scale 0.005, about 40 minutes. Each run
had 201 faults, 15 or 16 of each of the 13 kinds, all seen to fire. **The first two runs each broke one rule, and the system was changed
after each. The third kept every promise.**

| | 1f91163, before a rebase | b13b091 | **0c83213** |
|---|---|---|---|
| Jobs under keys, all confirmed | 20,681 | 24,553 | 27,103 |
| Of them naive runs | 2,723 | 3,683 | 4,104 |
| Re-plans; retries | 556; 6,538 | 647; 7,590 | 745; 7,409 |
| Tables compared with DuckDB, none wrong | 6,645 | 8,726 | 9,697 |
| Lost, partial, doubled, or two outcomes | none | none | none |
| Samples of two machines at confirmation, none short | 12,752 | 13,970 | 15,335 |
| Shuffled more than their naive run | none | none | none |
| `naive_bytes` above their naive run | **1** | none | none |
| Planned for over 3 s, not counting a pause of their own coordinator | none | **2** | none |
| Disk at the end beyond the live tables' copies | none | none | none |

- The first breach was a join of ten tables that claimed a bound of 1,235,188 bytes, where its naive run shuffled 1,216,273. We
  first blamed the number of live workers. It was [the search's clock](search.md#the-clock-had-to-go), which had changed the join order.
- The second was two jobs planned for 3.1 and 3.3 s, each among the first after a blackout, while eleven processes were starting on
  eight oversubscribed cores. A coordinator now warms up on a larger job, four times and under each planner. On a calmer machine
  the slowest of the first eight plans fell from 171, 221 and 168 ms to 79, 88 and 79. A machine that is starved enough can still take 3 s.

**With write errors, skewed clocks, slow links and packet loss**, 17 kinds in all. Each ran alone on a machine of eight cores.

| Command | Commit | Jobs | Faults | Outcome |
|---|---|---|---|---|
| `--seed 5` | ad52fc9 | 23,697 | 202 | Every rule held; `NO_FALLBACK` was untried. |
| `--seed 9 --jobs 2000 --faults 85` | bf71881 | 11,914 | 86 | Every rule held. |
| `--seed 2 --upgrade` | d08d39a | 30,822 | 134, and 37 steps of upgrade and rollback | **Failed**: the catalog stayed down. See below. |
| `--seed 2 --upgrade`, after the fix, on twelve cores | bb4ff64 | 50,839 | 201, and 37 such steps | Every rule held. |

In the run that failed, the upgrade's steps all succeeded. Then one member's disk was full while bytes of another's log were flipped, and
[the first gave up its log too](write-errors.md#a-full-disk-emptied-the-vote). No answer was wrong, but seven jobs never learned their outcome and the
tables could not be read at the end. The cause was fixed, and the same command then passed at its first try.
Two short runs with the fix (`--roles catalog --kinds full_disk,flipped_bytes,write_errors,restart --workers 3 --faults 30`, seeds 101 and 102) kept every
promise over 12,484 jobs and 61 faults. We did not look whether either of them emptied the file again.

**Five catalog members** (`faults --catalogs 5 --roles catalog --workers 3 --analysts 1 --jobs 100 --faults 20`): all 923 jobs
were confirmed through 20 faults of 12 kinds, two of them a kill of everything with one member's disk emptied. Every rule held
except the one that forbids leftover files, which the three workers' `origin` files broke by 288 bytes; see below.

**One of six machines killed** (`faults kill-one --seconds 30 --analysts 8`): none of 1,302 jobs failed. p99 was 796 ms over the
207 jobs before, and 778 ms over the 252 after. A killed process closes its sockets at once; a machine that falls silent costs more.

## Overload
**With the queues that are shipped, it met its target in all four runs on a quiet machine with cores to spare, but in only one of three
on six cores of a busy one, and never with the clients on the same eight.** All runs are of `faults overload --workers 3 --seconds 30
--scale 0.01`. The target is 80% of the peak, with memory growing by at most a quarter over the flood's second half.

On an otherwise idle 32-core machine, nothing pinned, every promise held:

| Commit | Peak, jobs an hour | Arrivals | Completed | Memory before, midway, after, MB | Growth in the second half |
|---|---|---|---|---|---|
| a4a6d93 | not kept | passed | at least 80% | 2,198, 2,939, 3,420 | 16% |
| a4a6d93 | not kept | passed | at least 80% | 2,216, 3,086, 3,443 | 12% |
| a4a6d93 | not kept | passed | at least 80% | 2,216, 3,096, 3,567 | 15% |
| 472e12b | 272,880 | 10.0x | **105%** | 2,125, 2,796, 3,341 | 19% |

That is an easier test, since refusing need not take cores from the jobs. And 105% says that the peak was understated: with 3, 6 and 12
jobs in flight the rate was 133,920, 204,840 and 272,880, so still climbing. Memory had not levelled off in any of the four.

**A longer flood broke a rule, which [has been fixed since](job-history.md).** With `--seconds 90` on the quiet machine, at
1d7d681, the peak was 394,200 jobs an hour and 108% of it got done; memory went from 2,500 to 3,883 and 4,683 MB. But 25,571 of
233,390 checks that a key has one outcome failed. The run's details were not kept. It sent some 116,000 jobs, and `system.jobs`
remembers the last 50,000, refusals included, so the likely cause is that refusals pushed confirmed jobs out of it before the
checker looked. A later run confirmed it. No other rule was broken.

**With that fixed, the longer flood passed** on the quiet machine, in one run at 204c9e4. The peak was 354,960 jobs an hour,
arrivals were 10.0 times that, and **86%** of it got done. Memory went from 2,946 to 4,153 and 4,685 MB, which is 13% over the
second half. Of 105,386 jobs, 26,294 ran and 79,092 were refused. Every rule that the run tried held, among them all 210,772
checks that a key has one outcome. **On a machine of eight cores it failed**, at ad52fc9: every rule held over 83,630 jobs, and
memory was 2,762, 3,748 and 3,927 MB, but only **64%** of the peak got done.

On the busy machine, one run to a row. In the table, *apart* means six cores for the nodes, through a `--launcher` that pins them,
and two for the clients; otherwise all share eight. [The changes](admission.md#what-a-flood-costs) add up.

| | Queues | Clients | Peak, jobs an hour | Arrivals | Completed | Memory before, midway, after |
|---|---|---|---|---|---|---|
| Four refusals in the log at a time, on five cores | 200 | share | | 4.2x | 55% | 2.6, 2.8, 3.5 GB |
| The same on eight | 200 | share | 177,000 | 6.8x | 63% | 2.8, 3.3, 3.7 GB |
| Refusals share log entries | 200 | share | 137,000 | 10.0x | 57% | 2.8, 3.3, 3.8 GB |
| The same, profiled | 200 | share | 113,000 | 10.0x | 57% | 2.8, 3.2, 3.7 GB |
| No parsing; polls share calls; profiled | 200 | share | 113,000 | 10.0x | 60% | 2.8, 3.1, 3.5 GB |
| One read watches all resent keys | 1,000 | share | 126,000 | 9.2x | 50% | 2.8, 3.4, 4.5 GB |
| Departed clients free their connections; only C1 on the control plane | 1,000 | apart | 130,000 | 10.0x | 73% | 2.0, 2.7, 3.1 GB |
| **As it stands**, with a trained build | 1,000 | apart | 125,000 | 10.0x | **81%** | 2.0, 2.6, 3.2 GB |
| The same | 200 | apart | 123,000 | 10.0x | **90%** | 2.0, 2.2, 2.4 GB |
| The same, but slow from its start, for no cause that we found | 1,000 | apart | 41,000 | 10.0x | **76%** | 1.9, 2.2, 2.9 GB |

- Three things changed at once between 50% and 73%, so their parts are unknown. On shared cores the clients took 0.3 to 2.2 of the
  eight, and C2 about 2.8. The system as it stands has not been run with clients on so few cores, and would do worse there.
- A refusal now takes 115 to 130 ms at the median, and under 350 ms at the 99th percentile (278 and 533 ms in the slow run).
- A queue of 1,000 is a minute's work here. Clients give up after 6 s, so 6,572 sendings were repeats, each with a login.
- The peak is understated, as the nodes are still warming up: the queue drained about 12% faster once the flood was over. Against
  that rate, 81% would be 72%.
- Memory is still rising at the end, by a fifth over the second half where a quarter is allowed. The slow run's grew by a third, and
  fails for that too: its queues were probably still filling midway. No longer flood has been run.
- Every promise held, except that three runs counted each worker's 96-byte `origin` file as garbage.

## Bugs found in the system
| Seen | Cause | Fixed in |
|---|---|---|
| After a blackout, clients were refused (53000) and then found their tables there | A starting coordinator turned logins away with 53000, which to a client that is resending says that nothing was published. Now 57P03. | 60a81c7 |
| The catalog stayed down after a byte of one member's `raft-meta` flipped and another member restarted | Ratis reports that with a plain IOException, which was taken for a failing disk and retried for ever. | ae21546 |
| `planning_ms` of 10.8 s | It included the wait for a catalog that had no leader. That wait now counts as running. | 009ec78 |
| In a flood, 1,250 jobs that were told 53300 had been published | The same mistake as the first, at the limit on connections. | 38a944f |
| That limit was reached by 1,500 clients | Each resent key left a session that polled the catalog for a client that had gone. | 98eff9d |
| `generate_series(CAST(0 AS BIGINT), ...)` was a syntax error | Calcite's grammar takes no call at the start of a table function's arguments. | e47037d |

## Planted bugs
`scripts/planted-bugs cluster-publish-at-one-copy cluster-begin-unverified cluster-commit-unfenced`, each run once as it now stands.

| Bug | Caught by | Breaches |
|---|---|---|
| A job is confirmed at one copy; the others follow moments later | two machines at confirmation | 188 of 388 samples |
| Begin does not verify layouts | the reference's answers | 2 of 753 tables |
| Commit accepts an attempt that was taken over | nothing confirmed is lost | 1 of 1,624 checks |

The last two are races, and are caught narrowly. The missing fence was **missed** at first: with overlapping faults both
coordinators were usually paused together, and 16 pauses led to only two takeovers. It was then run with one pause at a time.

**At be4e31f9 both races were missed.** With the fence taken out, `bench faults --kinds pause` kept every promise. A coordinator that wakes now calls the holders of its files before its Commit, and probably
stops there, so only a pause within the Commit itself could show the bug. Without the verification in Begin, `bench faults --faults 0` failed, but by HONEST_ERRORS and NO_FALLBACK, and gave no wrong answer.
The plan checker sees most stale plans again in the pinned tables, and the job then falls back.

Neither run was changed or repeated. The two patches are the same, and now name `scripts/late-requests`, which makes each race happen on real processes and still demands a wrong result:

| Bug | How the request is held | With the bug |
|---|---|---|
| Begin does not verify layouts | Three planned jobs wait for memory behind an endless one. Meanwhile one table is hashed on another key, one gets a duplicate, and one is replaced with its columns in another order. | The third job's `max(v)` is 49,999 and not 100,000. The other two fall back. |
| Commit accepts an attempt that was taken over | The catalog is paused until the coordinator's stacks show it in its Commit. Then that is paused, and the catalog is killed and started. The coordinator wakes once another has finished the job. | An INSERT's 100,000 rows are there twice. |

Each caught its bug in both runs of its final form, one of them by `scripts/planted-bugs`, and held in three of three without the bug. So `bench faults` is now shown to fail only by the first bug of the three.

## Where the test was wrong
- It took the file in which a worker remembers its catalog's origin for garbage. That one file is now left out; every other byte counts.
- Cutting a catalog follower off from half of the nodes dropped no packet when the leader was in the other half, and the checker
  failed the run for a fault without effect. The other half is now tried too. A follower makes no calls, so to go unheard it now
  loses its answers as well. The run was started again with the same seed.
- A coordinator that is paused while it plans reports the pause as planning (7.3 s and 10.8 s). The limit of 3 s now applies to
  what is left after the longest pause of a coordinator that overlapped the job. No other fault excuses anything.
- The first flood kept at most 1,500 jobs in flight against queues of 2,000, so nothing could be refused. It now keeps 3,000.

[An outside check](outside-check.md) found all three replacements weaker than they had to be, and made them stricter.
- The short test of `record` once broke no connection, and failed its own check that it had. Our first guess was a kill that came too
  early. A review found that it had probably come too late, after two slow look-ups of the nodes. They are now looked up beforehand.

## What it does not show
- A kill is no power cut: the page cache survives it, and in the sandbox disks are tmpfs. A missing sync would go unnoticed.
- Flipped bytes that a worker has not found by the end of the fault are restored by the test, since `min_copies` still counts that
  replica.
- Coordinators get write errors but lose no disks: they keep only their catalog's origin. Workers are not added or drained. Tables are too small to spill.
- A plain SELECT fails with 58030 if a worker is lost while its rows are being delivered, as the interface allows.
