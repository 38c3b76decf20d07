# Telling congestion from death

**Decision.** Row data gets connections separate from control messages. A job stops using a silent worker only if its machine has
accepted no new connection for six seconds, or the membership service has declared it dead. No speculative task is started for a
task that may be waiting for the network.

## The problem
With 100 machines capped at 100 Mbit/s, 28 of 40 jobs were published after 1,042 s, with every worker up. On one machine behind a shared
link, 8 of 40 were. Jobs ended with "no worker that holds the job's data can be reached". Reading the code showed four causes.

- A ping shared its TCP connection with rows. It was put between the fragments of long messages, but the socket's buffer held
  megabytes more, and a connection with a hundredth of a link drains that in many seconds. After four, every call to the peer
  failed.
- A connection that loses several packets in a row backs off, for 6 s after five losses. One such connection among 10,000 was enough.
- Connecting had 3 s, which two lost packets use up. That too counted as a lost worker.
- A task that was waiting for its input looked like a straggler, and its speculative copy fetched the same input again.

Each of these repeats work, and the repeated bytes make the next one likelier.

## Options
| | Outcome |
|---|---|
| Longer timeouts | Not built. Backoff doubles, so no limit is safe, and a one-way cut would take as long to notice. |
| Never abandon a worker, and leave the decision to the membership service | Not built. Heartbeats go to coordinators, so a cut between two workers would hang their jobs for ever. |
| Probes by UDP | Not built. They are independent of TCP's backoff, but need a second port and a second kind of authentication. |
| Pings on new connections | Built first (3d34136): five connections had to stay silent for 6 s. Enough for congestion, but see below. |
| **Bare TCP connections for the link, and the membership service for the process** | Built. |

Loss stalls each connection independently, while a cut stops them all. But a ping also needs the process, and a new connection a TLS
handshake. When 100 one-core workers, just started and busy, opened their first exchange, one job restarted 134 tasks although no machine had failed.
We take the cause to be each worker's 200 handshakes on one I/O thread, to which the pings of those who waited added more; that was not profiled.

So `WorkerConnection` asks two questions. To learn whether the link is cut, it opens a bare TCP connection each second, which the
kernel accepts however busy the process is. To learn whether the process is paused or dead, it relies on the membership service,
whose answers to heartbeats now list the dead. A worker that accepts connections and sends heartbeats, yet answers nothing for 24
s, is abandoned too. Silence is counted in the caller's own timer ticks, so that a pause of the caller is not blamed on the
worker.

A call whose connection times out is sent again if it is idempotent, or if it never left. A refusal or a reset still fails at once, since
the kernel only says that of a process that is gone. A heartbeat that is not answered in 2 s is followed by one on a new connection.

Abandoning a worker affects only one attempt of one job, [unless it happens again](partial-partitions.md). Only the membership service declares a worker dead.

## Speculative tasks
Heartbeats carry each worker's *pressure*: the share of the last ten seconds in which it had more to move than its
[window](flow-control.md) holds. A task that downloads or writes gets no speculative copy while its worker's pressure is over a tenth,
or while that of a tenth of all workers is. A task that only scans still may, since it moves nothing.

That was not enough. A link that is slow but carries only small jobs raises no pressure, and on links of 2 Mbit/s eight jobs started 31 speculative
tasks. So heartbeats also say whether the worker is computing, and whether a task waits for a transfer. A late task is repeated only if its
worker is computing and, where the stage uses the network, waits for no transfer. A worker that does neither is waiting for a message, or
its disk hangs, which is assumed after a minute. The same jobs then started none in three runs of five, and 3 and 15 in the others.
Once [small exchanges shared one window](flow-control.md#small-exchanges), they started none in three runs.

We took that for the end of it, until `SlowNetworkTest` failed in the whole suite, with 23. Lateness was still counted from a call's start, so a task
whose input had come late got its copy as soon as it began to compute, and on a busy machine a heartbeat catches that moment. Now only the time
in which the network is not to blame counts. Twelve runs on overloaded cores then restarted no task, and carried 1.09 to 1.24 times the useful bytes.

## What it showed
These changes were not measured apart from [flow control](flow-control.md), which has the figures. With both, no job failed on any
capped network that we tried, and no worker was declared dead. On a congested link a job got round a one-way cut in 11.6 s, and a
silent death was declared in 9.2 s ([the tests](measuring-the-network.md)).
