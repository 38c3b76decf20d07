# Flow control

**Decision.** Each worker has two delay-based windows, one for all its downloads and one for all its uploads. A task's input is
downloaded before the task takes a core. Jobs are admitted well beyond the memory that they would need all at once.

Every figure from separate machines is from one run, and those machines differ in speed by a factor of two. Differences of under a
fifth between two runs mean little. Seeds 21 and 47 were used for tuning. The results are in [docs/scale.md](earlier-runs-at-scale.md#a-saturated-network).

## The problem
On 100 machines capped at 100 Mbit/s, a round that the links could carry in 251 s had not ended after 1,042 s. [Mistaking congestion for
death](congestion.md) made it fail, but three other things made it slow.

- Nothing bounded the bytes in flight towards a machine. A hundred senders overflowed its link's queue, and TCP backed off.
- Every receiver read its senders in the same order, so most links were idle while one was full.
- A task occupied its core while it waited for its input, and fetched only while it had a core. A one-core worker used its link or
  its core, never both.

## Bounding the bytes in flight
| | Outcome |
|---|---|
| Senders push, with credits from each receiver | Not built. A receiver that pulls already gives credits, and a pushed block has no destination when its task moves. |
| A fixed bound, as Spark has | Not built. 48 MB is four seconds of queue at 100 Mbit/s, and what suits that link would throttle 10 Gbit/s. |
| A configured link speed | Not built. It is wrong as soon as the link is shared, which is the customer's case. |
| One window for both directions, steered by delay | Built first. At 30 Mbit/s workers had a backlog 93% of the time, yet used half of their links: an upload took the place of a download, although a link carries both at once. |
| **A window for each direction** | Built. The same run used 60 to 77% of the links. |

A request is a sixteenth of the download window, so that about sixteen senders are busy for each receiver, and they are chosen in a
different order on each worker.

### The target delay
On 16 machines a longer target seemed better, so we first chose 250 ms.

| Target, ms | 125 | 250 | 500 | 1,000 |
|---|---|---|---|---|
| Share of the links in use, over the workers | 54-66% | 63-69% | 60-71% | 63-77% |

That was a wrong guess, because the kernel counts retransmissions as use: at 250 ms they were 20 to 25% of the packets. On 100 machines
some connection always lost several packets in a row, and then a whole stage waited 6 to 9 s for it, on idle links. We also saw that any
division of a shared link between windows was stable, so a worker that had fallen behind stayed behind.

| 100 machines at 100 Mbit/s, scale 500 | Seconds for 40 jobs |
|---|---|
| 250 ms (the rule of 3d34136) | 102.8 |
| 250 ms, 128 KB added in each round trip, and half the reaction to lateness | 123.1 |
| **125 ms, and 64 KB added in each round trip** | 92.8 |
| The same, and a download connection that is silent for 2.5 s is replaced (e748b5c) | 92.4 |

The constant increase makes windows converge to equal shares, as in TCP. Replacing a silent connection should have cut the backoff short,
since a new one does not inherit it. It gained nothing there, and on links of 2 Mbit/s it sent 238 of 581 requests again, so it was removed.

### A busy peer is not a full link
On 130 machines of one core at 100 Mbit/s, pushed to 55,000 jobs an hour, small jobs spent half of their time on inputs and copies, and some waited 12 to 15 s for 3 MB. Yet the links were 42% full, and TCP's round trips took 7 to 40 ms.
On a link that may be slow, a window counted a request's whole time, with the peer's queue, coding and sync. Once those take 125 ms by themselves it closes to its least, of which one peer gets 96 KB.
At 200 ms a call that is 0.5 MB/s, which is what those copies got. The backlog then counts as pressure, so pages are coded harder, and peers are busier still.

A window now counts the time on the wire, and at most 25 ms of the rest. So nothing changes where peers are prompt. In `TransferSchedulerTest` the link stays full, with a short queue, for any time that peers take.
Peers for which only third copies waited also took shares of the window, which they could not use while a job had a backlog. They no longer do.

### A stalled request is not using the link
On 493 machines, one receiver of a small job often waited 10 to 19 s for a few megabytes. All the jobs on such a receiver went on in the same second, whenever they had begun: ten on one worker, after 8 to 16 s.
Its core was half idle. So its window stood still, full of a large job's requests to a few slow senders. A request that was too large also held up those behind it when its own peer had no share left.

When a queue has started nothing for 250 ms, or twice its requests' usual time, a transfer with nothing in flight may now send one request beyond the window.
A request is stalled once it is 500 ms old and a later one has been answered four times as fast for each byte. It then counts only against its own transfer's share of that peer.

`StalledRequestsTest` simulates one receiver. A small job reads 2 MB at 100 Mbit/s, while 2 to 49 senders hold each of a large job's requests for 15 s. On its link of 2 Mbit/s nobody holds any.

| | The small job, s | Most KB on the slow link, with requests of 32; 64; 128; 256 KB |
|---|---|---|
| Before | 13 to 28 | 196; 196; 256; 512 |
| A probe after a fixed 250 ms, and any request timed as 32 KB at least | 0.2 to 0.8 | 416; 384; 640; 1,284 |
| **The wait follows the usual time, and 8 KB at least** | **0.2 to 0.8** | **192; 196; 256; 512** |

Letting requests expire by age alone was not built: a link that has just become slow would be given another window each time. Nor was a free request for every job, since a slow link would then carry one for each.

On [493 machines](where-the-time-goes.md#the-targets-run) small jobs still waited 10 to 19 s beside a large exchange with this change, so it was not the only cause.
A sender's coding turns already go to small exchanges first. Nothing orders the answers on a sender's full link, so a small job that needs that very sender still gets only one connection's share of it.

### Small exchanges
The first call to a sender may have to wait while the sender partitions its rows, so its delay says nothing about the link, and it
does not wait for the window. Its answer carries the blocks if they are few, which saves small jobs a round trip. At first each
stage could ask for half of the spare window that way. Counting bytes by kind of call showed that eight jobs on links of 2 Mbit/s
moved *all* their exchanges so: the windows learned nothing and the links overflowed. Stages now share that allowance. The
kernel's bytes fell from 1.23-1.27 times the useful ones to 1.10, in three runs.

## Who goes first
A stage ends with its last task, so it helps little if each worker serves the jobs in a different order. Every transfer gets a
deadline, the time at which a link of 10 MB/s would have carried it, and requests are sent in the order of their deadlines. Small
jobs overtake large ones, and large ones do not starve. We first took each worker's measured speed, with which workers disagreed
about the order. Control messages have connections of their own and are never queued. [Third copies](third-copies.md) go only when
nothing else waits.

## Overlap
`StageShuffleInputs` downloads a task's whole input, to memory or to disk, before the task takes an execution slot. The
alternative, a task that gives up its slot whenever its input runs dry, would keep its hash tables and sort buffers meanwhile, so
the memory would limit how many can wait. The price is that an input which does not fit in memory is written and read once more. A
download survives its task's failure, so a lost sender costs only that sender's share.

## Admission
With 16 workers at scale 80, only two of eight jobs ran during the first 24 s. [Admission](admission.md) added up their estimated memory, although
a job holds that memory only while its tasks have cores. Running jobs may now need eight times the memory between them. A job that moves nothing
then computes while others wait for the links. The factor was chosen so that all eight run, and was not tuned further.

## Compression
While a worker's link is slow and busy and no task waits for a core, exchange blocks and file chunks are compressed again with
zstd. That saved about 12% of the exchanges' bytes and 14% of the copies'. [A better block codec](block-codec.md) saved more, 27
to 32%, on every network.

## What we learned about the targets
- **Half of blind's exchange bytes never leave their worker.** Of 85.0 GB, 40.5 were deliveries to self: the blind planner repartitions rows
  by the key that they are already partitioned by, so they go to where they are. The arithmetic behind "aware does twice blind's jobs" counted
  those bytes on the links. We did not make blind send them, which would have been a worse opponent and not a better system.
- **With one core for each worker, 100 Mbit/s is no longer the only limit.** The uncapped round takes 65 s and the capped one 97, in which
  the links are under half full and the cores a third. Our explanation is that each stage waits for its slowest machine and each round for its longest
  job (45 s), and that eight jobs are too few to fill those gaps. That was only a small part of it: 24 jobs at a time raised the use of the
  links from 43 to 50%.
- **The cores were not half idle.** We had counted only the workers' own processor time. In an uncapped round where that was 45 to 49%, the median
  machine was 67 to 83% busy, and 63 to 100% with 24 jobs at a time. The rest is the kernel, the tunnel that carries these virtual machines' traffic, and time
  stolen by the host. In most ten-second periods the slowest machines were full, and every stage waits for them.
- **Flow control gained nothing on an uncapped network**: 88.9 and 69.7 s at 3d34136, with TLS, against 91.4 and 66.6 s at 9615486 without.
  We had guessed that the idle cores there were waiting for the network, but the slowest machine was 95% busy. Cheaper operators then brought only 64 s.

## Left alone
- Receivers start to download when the sending stage has ended. Downloading from each sender as it ends would hide the slowest sender.
- `wire_bytes` is counted before the link's compression, and `retry_bytes` misses a repeat that is abandoned half way.
- A job keeps a slot for as long as a task runs, so long tasks delay short jobs, until those [get a spare thread](bugs/job-long-tasks-starve-other-users.md).
