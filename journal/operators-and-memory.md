# Operators, memory and tasks

**In short.** Operators pull batches, and spill when a reservation would exceed twice the memory that it leaves free.

## The problem
A worker runs several tasks at once over 117 GB that it cannot hold, and a task may stack a sort, a window and a join. Each has to
finish in whatever memory it finds, and none may wait for another.

## Operators pull batches
An operator returns its next immutable batch, on the task's one thread. This was reasoned, not measured against a push model: a
merge join and a merge must choose which input to read, LIMIT must stop one, and a stage already has a task for each core.

## One rule divides the pool
A reservation may grow to twice what it leaves free, and is always granted a small minimum. A refusal means "spill". Fixed shares
for each task were set aside unmeasured: they waste the memory of tasks that stream, and say nothing of two operators in one task.

Against first come, first served, with a pool of 64 MB, rows of about 36 bytes, and one cold run each:

| | Seconds, MB spilled: the rule | First come |
|---|---|---|
| Two stacked sorts, 0.7M rows | 1.4, 15 | 1.5, 15 |
| Two stacked sorts, 1M rows | 2.0, 44 | 1.8, 22 |
| Two stacked sorts, 10M rows | 8.5, 441 | 9.2, 440 |
| Four sorts at once, 5M rows each | 4.9, 445 | 4.1, 444 |

**The guess that first come would starve the later sort was wrong**, or at least does not show here: a sort that spills gives
everything back, so no operator keeps a large share for long. The rule even cost a spill at 1M rows, where the first sort would
have fitted the whole pool. It stays for two reasons that are not measured: a hash table does not give its memory back, and the
third that is left is the room for what nobody accounts for, such as batches in flight and arrays being copied.

We checked that the accounting is true. With a pool of 64 MB, a sort of 20M rows finished in a heap of 96 MB (peak reserved: 42
MB). So did that sort under a window whose one partition holds all the rows (47 MB). Four sorts at once finished in a heap of 128
MB (60 MB).

## Nothing leaks
Spill files are opened to be deleted on close, so on Unix they have no name even while in use and a killed worker leaves none.
Operators release what they hold, and the task's context releases whatever they missed. Tests check the pool and the open files
before the context is closed, or the second would hide faults in the first. That caught window aggregates keeping their reservation.

## What tasks share
A replicated build side is loaded by the first task that needs it, in a context of its own that lasts as long as the stage. Its
operators' statistics are reported by every task that uses it, and its counters by the first that succeeds. One weakness is known:
if such a side has spilled, interrupting one task's thread closes the file under the others, which then fail. Cancel tasks; do not
interrupt them.

A task output may be read by several tasks, each keeping its interval. After an outer join that would lose rows: a padded NULL key
can be routed to a task that does not read this output. Such rows go to the task in whose interval the output starts.
