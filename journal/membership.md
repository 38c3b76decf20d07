# Noticing that a node is gone

## The problem
A killed process refuses connections. A paused or cut-off one says nothing, and so does a healthy worker in a long task. Declaring a
node dead by mistake costs only time, because the catalog fences incarnations; but it must not happen over and over.

## Calls: a ping, not a deadline
On a full network this gave live workers up, and [congestion.md](congestion.md) describes what replaced it.

No deadline suits both a task of hours and a job of 50 ms, and gRPC's keepalive will not start sooner than ten seconds. So a caller
pings a worker that has owed it an answer for a second, and fails all its calls if four more pass. With one worker process of four
stopped by a signal, on a machine with a load of 170, a stage ended in `WorkerLost` after 6.7 s, when the worker was also declared
dead. Once resumed it served again, as a new incarnation, after 0.25 s. That is one run. The limits were chosen, not tuned.

## Declaring: ask the others first
Each worker beats once a second to each coordinator, whatever the number of jobs, and vouches for the coordinators that answered.
A node is dead after six seconds in which neither the judge nor any coordinator that it can reach has heard of it. Time does not count
while the judge is itself paused or without the catalog. A judge that reaches no fellow and misses most workers suspects itself, and
waits ten times as long.

**What failed.** That last rule first counted the workers that had been silent for the full six seconds. In the test, a coordinator
cut off from all but the catalog declared its healthy fellow dead: the fellow's silence reached six seconds one tick before the
workers' did, and for that tick the judge did not look isolated. Isolation is now judged at half the patience.

## Garbage and the scrub
Both were reasoned, not measured.
- The worker asks for verdicts; a coordinator does not send orders, since a late order could delete a copy that repair has put back.
  For the same reason one thread takes inventories and acts on verdicts, and asks for no verdict while a confirmation is unanswered.
- The scrub is driven by a coordinator. A worker that walked its own disk would not notice a file that is missing.

## A worker's footprint
One core, a heap of 96 MB, the serial collector, compact headers:

| | Resident | Threads |
|---|---|---|
| Joined and idle | 87-90 MB | 18 |
| The same, with the first compiler tier only | 80 MB | 17 |
| After 60 small jobs, and still 35 s later | 203-205 MB | 20-22 |

I expected a worker to shrink again when idle. It does not. Six hundred workers of under 180 MB each will need a smaller heap or
other flags; which part of the growth is heap was not measured.

## When every coordinator has moved
A worker asked the catalog for coordinators once, as it started, and afterwards learned of others only from their answers to heartbeats.
The catalog also lists dead coordinators. So a worker that started before any came back at a new address never joined, and one that was
running when all of them moved was lost too. Waiting at the start for a live one would have cured only the first case. Now a worker asks
the catalog again whenever a call fails and no coordinator that it knows is answering, one question at a time. A healthy cluster pays nothing.
