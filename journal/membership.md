# Noticing that a node is gone

**In short.** A node is dead after six seconds in which no reachable coordinator has heard from it. An ended process is dead sooner, and a paused worker [later](#paused-ended-or-gone).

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

## Silent, cordoned and dead
On 500 machines, workers were declared dead 21 times in half an hour, although two were destroyed. On four workers, a rolling restart failed a long job after 11 restarts.
Jobs knew one verdict only, so a pause and a planned stop cost as much as a crash. `WorkerHealth` adds two states before death, and neither costs a catalog command.

**Silence** is judged by each coordinator in `WorkerHealthTracker`, from the heartbeats that it already gets. The limits below were reasoned, not tuned.

| Choice | Instead of | Why |
|---|---|---|
| A heartbeat that is a second overdue | Four heartbeats a second | 1,000 workers would send three coordinators 12,000 a second. A pause is noticed after 1 to 2.25 s |
| Counting the coordinator's own ticks | Reading a clock | After a pause of the coordinator, every worker would be overdue at once |
| Nobody is silent while most are overdue | Judging each alone | The coordinator's own link is then the likelier cause, and there is nobody to repeat the work |
| A silence ends after 12 s | Lasting until a heartbeat | A worker that only other coordinators hear is never declared dead, so a job could wait for it for ever |

**A cordon belongs to the worker's process**, and travels in its heartbeats with a version, since those can overtake each other. The other design was a mark in the catalog, like a drain's.
That would outlast a restart, so every rolling restart would need an uncordon for each worker, and SIGTERM would have to wait for the catalog. The price is that a worker which is down
cannot be cordoned. SIGTERM waits for at most 20 s, and not at all if no coordinator answers. An idle worker pays half a second, for the tasks that may be on their way.

**A coordinator's end** is told from its pause by a TCP connection: the kernel accepts one for a paused process, and refuses one for a process that has ended. A firewall may refuse too, so the
workers must also have stopped vouching for it for 1.2 s. Their last word comes up to a second after its end, so the verdict takes 2 to 3 s by calculation, where it took 7.

**Measured** on four workers and two coordinators, on a machine with a load of about 100. A paused worker was silent after 1.91, 1.89 and 1.86 s, and responsive within 0.1 s of resuming.
A killed coordinator was declared dead after 2.62, 2.39 and 2.93 s. With cordons and the dispatcher's use of them together, a long job ended under a rolling restart; neither was measured alone.

## Paused, ended or gone
Death still came after 6 s, so a pause of 10 s lost a worker's task outputs, and an ended process was awaited for as long. One longer timeout would have made a destroyed machine's files wait for repair, and
`bench faults detection` allows that verdict 15 s on a congested link. So a coordinator opens a TCP connection to a worker whose heartbeat is missing, and the answer decides.

| The port | So | Dead after |
|---|---|---|
| Refuses | The process has ended | 1.2 s |
| Gives no answer | The machine is gone or cut off | 6 s |
| Accepts | The process is paused | 20 s, which is before its callers give it up |

One acceptance counts for the whole silence, since a paused process's queue of connections fills up. Every coordinator that can be asked must agree, and one that can ask none does not believe refusals, which may be its own firewall's.
A whole virtual machine that is frozen gives no answer, and so is still dead after 6 s.

A worker is now silent when its heartbeat is half a second overdue, and not a second. Where heartbeats are often late, that would raise false alarms. So the limit is also half a second beyond the gap that 97% of the cluster's recent heartbeats kept.

**Measured** once, on 24 workers that ran 317 jobs in 70 s on a machine with a load of 160. None was called silent. Three pauses were then noticed after 1.3, 0.6 and 1.0 s, and after 10 s each worker went on as the same incarnation.
A killed worker was dead after 1.6 s. No job failed.

`UnreachableWorkerList` stays as a part of `WorkerHealthTracker`, since it judges links between workers and disks, which heartbeats do not show. [Speed](worker-speed.md) is the other part.
