# Jobs that kill their nodes

**In short.** A job that was running at repeated deaths is run in isolation from other such jobs, and is then failed.

One statement killed every worker in turn, because each retry ran on the next. A queued write did the same to coordinators. Memory
is now bounded, and this is the second defence. From outside, such a job looks just like one that is unlucky, so the difficulty is
not to fail the unlucky ones.

Since this entry, [deaths are counted for each task](cost-of-a-fault.md#suspicion), and a suspect keeps its attempt.

## Suspicion
- **Counting all deaths under a job** would fail every long job on a large cluster. Only *chains* count: a death under work that
  was sent after the previous death under the same stage.
- **A rack that is cut off** would make a chain, as a task is retried on one dead worker after another. So a retry is preceded by
  a ping, and only the death of a worker that answered it counts. A job that sees no worker die sends no ping.
- **A broken connection** looks like a death to its caller. On links that lose 2% of all messages, the simulation failed an innocent job in 3 of
  900 seeds, one of which had no other fault. So a death that lengthens a chain must now be confirmed: the worker does not answer a second ping,
  or has a new incarnation.
- **For coordinators,** the catalog counts how often a job has been taken over. It [takes that back](bugs/job-false-coordinator-deaths-fail-job.md) if the same process registers again.

## Isolation
After two deaths a job is a *suspect*, and only one suspect runs in the cluster at a time. The catalog decides which, since
suspects may be at different coordinators. Jobs that are not suspects go on beside it: emptying the cluster would let one job stop
the night, which is what this should prevent. Innocent jobs that became suspects together with the guilty one take their turns and
succeed.

## When a job is failed
Our first version failed a job at its first death in isolation. The simulation rejected that: innocent jobs failed in 10 of 60
seeds, since faults come in bursts. Waiting for a calm cluster before the isolated run could wait for ever. So after a death in
isolation the job gives up its turn, and gets a last try a minute later. Then 300 of 300 seeds passed, with no change to the
errors that the simulation accepts. A guilty job costs four deaths in turn, or four waves of them if it runs on many workers at
once.

## What it does not stop
- A client that keeps sending a statement which kills its coordinator during planning. A job is recorded only after it is planned.
- A guilty job that leaves no worker alive is refused with 53000, and may be sent again.
- Reads of system tables are not jobs, and have only the limit on launches of a task.
