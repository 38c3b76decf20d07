# Noticing that a node is gone

**In short.** A node is dead after six seconds in which no reachable coordinator has heard from it.

## The problem
A killed process refuses connections. A paused or cut-off one says nothing, and so does a healthy worker in a long task. Declaring a
node dead by mistake costs only time, because the catalog fences incarnations; but it must not happen over and over.

## Calls: a ping, not a deadline
On a full network this abandoned live workers, and [congestion.md](congestion.md) describes what replaced it.

No deadline suits both a task of hours and a job of 50 ms, and gRPC's keepalive will not start sooner than ten seconds. So a
caller pings a worker that has not answered a call for a second, and fails all its calls if four more pass. With one worker
process of four stopped by a signal, on a machine with a load of 170, a stage ended in `WorkerLost` after 6.7 s, when the worker
was also declared dead. Once resumed it served again, as a new incarnation, after 0.25 s. That is one run. The limits were chosen,
not tuned.

## Declaring a node dead: ask the other coordinators first
Each worker sends a heartbeat once a second to each coordinator, whatever the number of jobs, and lists in it the coordinators
that answered its last ones. A node is dead after six seconds in which neither the deciding coordinator nor any other coordinator
that it can reach has heard from it. Time does not count while the deciding coordinator is itself paused or cannot reach the
catalog. A coordinator that reaches no other coordinator and misses most workers assumes that it is the one cut off, and waits ten
times as long.

**What failed.** That last rule first counted the workers that had been silent for the full six seconds. In the test, a
coordinator cut off from all but the catalog declared the other, healthy coordinator dead. That one's silence reached six seconds
one tick before the workers' did, and for that tick the first did not seem to be isolated. Isolation is now detected after half
the timeout.

## Deleting dead files, and scrubbing
Both were reasoned, not measured.
- A worker asks which of its files it may delete. A coordinator never orders a deletion, since a delayed order could delete a
  replica that repair has put back. For the same reason one thread both lists the worker's files and deletes them, and it does not
  ask again while its confirmation of earlier deletions is unanswered.
- Scrubbing, which verifies stored files in the background, is driven by a coordinator. A worker that walked its own disk would
  not notice a file that is missing.

## A worker's footprint
One core, a heap of 96 MB, the serial collector, compact headers:

| | Resident | Threads |
|---|---|---|
| Joined and idle | 87-90 MB | 18 |
| The same, with the first compiler tier only | 80 MB | 17 |
| After 60 small jobs, and still 35 s later | 203-205 MB | 20-22 |

We expected a worker to shrink again when idle. It does not. Six hundred workers of under 180 MB each will need a smaller heap or
other flags; which part of the growth is heap was not measured.

## When every coordinator has moved
A worker asked the catalog for coordinators once, as it started, and afterwards learned of others only from their answers to heartbeats.
The catalog also lists dead coordinators. So a worker that started before any came back at a new address never joined, and one that was
running when all of them moved was lost too. Waiting at the start for a live one would have cured only the first case. Now a worker asks
the catalog again whenever a call fails and no coordinator that it knows is answering, one question at a time. A healthy cluster pays nothing.
