# A drain ended while a job was still writing to the worker

**Scripts.** `replica-drain-ignores-running-writes`

**Found by.** The review before the fixes began.

**How it showed.** Three workers were drained during a CREATE TABLE AS. The drains returned at once, the job was confirmed on those three, and
retiring them lost the table.

**Cause.** `WorkerDrain` counted only published files.

**Fix.** Once the worker is empty, the drain waits for every job that is writing at that moment, and starts over if one leaves files there. An open
transaction's files were counted already. Later jobs do not use the worker: `TaskAssignment` no longer offers a draining worker for a task that has no
data on it. Refusing draining holders at Commit was the other option. It would have failed jobs whose only usable workers were being drained.

**Test.** `WorkerDrainTest`.

**Cost.** A drain lasts at least as long as the writes that were running, even those that do not use the worker.
