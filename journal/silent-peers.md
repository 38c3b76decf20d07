# Fetches and copies turn away from a silent worker

## The problem
A coordinator calls a worker silent when its heartbeat is a second overdue, and repeats elsewhere what jobs need of it. That did not help a
task on another worker that was already fetching from it, or sending it a copy. Such a call waited until the worker was declared dead.
Meanwhile its bytes counted against the link's window, and a writer tries no spare while its link looks busy.

## The options
Only the last one was built. The others were rejected by reasoning, and have no numbers.

| Option | Verdict |
|---|---|
| Each worker judges by its own unanswered calls | A congested link looks the same. The coordinator would take the failed fetch for a broken link, and forward outputs over links that are already full. |
| A receiver keeps its call open, and is told of a repeat by a new message | It needs a new protocol, and a running request whose senders change. `PartialDownloadCache` already lets a task's next run fetch only what it lacks. |
| Calls fail while the coordinator calls the peer silent, and a ping to it is unanswered | Chosen. It is one rule in `WorkerConnection`, so it covers sent, streamed, chained and computed copies, and every kind of fetch. |

Both conditions are needed. The verdict alone is up to a second old, and would fail calls to a worker that has just woken. The open ping ends the refusal as soon as it does.
A repeated output has another task id, so its blocks are never mixed with those of the first run.

Giving up early has two costs, which `CopysetReplication` avoids. A write on two machines would fail after a pause that it used to outlast. And a write whose
only member in another rack had paused would settle for one rack. So a silent target becomes the last spare, and is tried every 200 ms for as long as no other can stand in.

We also found that a task with two inputs dropped the one that was complete when the other failed, and downloaded it again. It now keeps both.

## What it gains by itself
Six workers of one core ran a grouping of 6 million rows again and again, beside one small job a second. For a minute, a worker paused for 10 s in every 20. The second build
differed only in ignoring the verdict. Each ran once, on a machine whose load was over 100 for 32 cores, and the healthy phases differed too. So these times settle nothing.

| | With the verdict | Without |
|---|---|---|
| The two longest wide jobs; a healthy one took 0.3 to 0.4 s | 2.5 and 2.4 s | 8.4 and 1.5 s |
| Small jobs' 95th percentile: healthy; with pauses | 0.28; 1.91 s | 0.34; 1.15 s |
| Wide jobs finished | 136 | 159 |
| Repeated bytes | 85 MB | 102 MB |
| Failed or wrong jobs | 0 | 0 |

The run suggests that the longest waits are gone. It shows no gain for small jobs: one that meets a pause still waits about two seconds for the verdict, and its worker
hears of that up to a second later. To do better, work must be hedged before anybody is called silent.

## Giving up at once was wrong for long receivers
On [200 machines](where-the-time-goes.md) at three times the target's rate, workers paused for 3 to 8 s to collect garbage. Each pause failed every receiver of every stage that still needed that sender: one job lost 930, 359 and 609 tasks
in turn, most after half a minute of work, and the night counted 141 GB as repeated. A receiver cannot know whether a silence will end, so it treats that as the choice between renting and buying: it waits for as long as it has worked so far,
and at most 15 s. A small job still gives up at once. That was not enough, and receivers are now [told where an output has moved](moved-outputs.md).

## What failed
- The retry first used `CompletableFuture.delayedExecutor`, which the simulation cannot control, and 36 of 142 seeds failed. With `completeOnTimeout`, 300 of 300 pass.
- The test of a paused sender first expected rows in their senders' order. A large input is interleaved, so it now compares them with an undisturbed run.

## Still open
- Until the verdict arrives, requests to the silent peer keep their share of the window.
- Spares are chosen by rack only [where racks are named](slow-disks.md). One of them is half the cluster away, since on 130 machines a rack's cut took both members and both neighbouring spares of one writer, whose tasks then ran again.
