# Memory bounded in bytes, and cancellation

**In short.** Batches, expressions and rows are limited in bytes, so that no statement can exhaust a worker.

## The problem
A batch was 4,096 rows, however wide. Operators that keep rows (sorts, hash tables, task outputs) reserved memory and spilled, but
nothing counted the batches in flight, and those could be any size. Each of these ended a worker's process, and then the next
worker's when the task was retried:

    SELECT sum(length(repeat('x', 1000000 + i))) FROM generate_series(1, 5000) t(i)   -- one batch of 4 GB
    SELECT count(DISTINCT u) FROM t     -- u is short for 20,000 rows, and then has 100 characters
    SELECT length(replace(repeat('a', 32000), 'a', repeat('b', 32000) || '€'))        -- one value of 1 GB

The second has ordinary data. Its aggregate distributed rows into blocks whose row count came from the first, narrow batch. A text
builder then set aside room for that many wide rows, the block counted as full at once, and it was kept with all its empty room.

Cancellation was checked only between batches, and one row of a LIKE or a regular expression can take hours.

## The options
These were reasoned, not built and measured against each other.

| Option | Why not |
|---|---|
| Charge every allocation to the pool, as DuckDB's buffer manager does | Vectors are plain arrays that are shared freely and never released. Every operator would need ownership rules, and a refusal would still leave it a 4 GB batch to make. |
| Choose the rows of a batch from the plan's estimated width | Estimates know nothing of skew, or of `repeat`. |
| Choose them from the batch before | That was the cause of the second statement. |
| A check in each function and operator | There were four already, with four different measures. The next function would have none. |
| Only catch OutOfMemoryError | The error goes to whichever thread allocates next, often another job's. Wide rows would never work. |

## What was built
**One rule between operators.** `BatchSplitter` cuts a batch into slices of a megabyte, measured as if every value were written
out, without writing any out. It is applied to every plan node's output, so an operator needs a small multiple of a megabyte
whatever it is given. Joins needed no change: their output is lazy, and is cut before anything is gathered. An ordinary batch is
passed on without reading its rows, because a cheap upper bound (its rows times its longest entry) shows that it fits. The same
class now cuts Parquet pages, the batches of task outputs, exchange blocks and imports, in place of their own halving.

**One rule within expressions.** `ExpressionBatchSizer` counts the text that an evaluation holds. A builder refuses to grow beyond
what is left, the evaluation is abandoned, and half the rows are tried. Expressions are deterministic, so trying again is safe.
Predicting each function's length instead would need a second implementation of each, and has no answer for `regexp_replace`.
Constant folding uses the same code with a limit of 16 KB, and leaves larger constants to the workers.

**A limit on one row**, since a row cannot be cut. A fixed 16 MB, which COPY already allowed, does not fit two tasks in a heap of
175 MB, and a fixed 4 MB would take something from large workers for nothing. So it follows from memory per core.

**`RowSizeAndCancellationGuard`** carries that limit and the cancellation check to the thread's innermost loops, as a scoped value. Passing them as
arguments would have touched every kernel, the Parquet reader and every rewrite. Interrupting the thread closes files that other
tasks read. Only loops whose time is a product of two lengths check it, and only when a step reads more than 256 bytes.

Three operators can need much more memory than their input batch takes, and needed a rule of their own.
- *A merge* holds a batch of each of 64 runs. When memory is refused it merges half its open runs into a file, also in mid-merge.
- *An aggregate* has its input cut by the size of the keys and states that a row could add.
- *A window* returns a page in several parts, since narrow rows can take wide values from other pages. MIN and MAX of text share
  one copy among the frames that have it.

**The last defence.** A worker no longer exits when its heap is full. The task is declined with 53200 and tried elsewhere, and a
stack overflow fails the job with 54001. An error that ends one of the worker's own threads still ends the process. Coordinators and
the catalog still exit, since their state is shared. The fuzzer counts any use of this defence as a failure.

## The fuzzer, and what it found
`./stowage bench hostile` runs episodes of hostile statements from three clients, on workers of 300 MB, a coordinator of 640 MB
and catalog members of 320 MB, while freight nights run and are checked against DuckDB. Queries over wide text are checked against
an equivalent query that has a BIGINT in place of the text. It fails if a node dies or logs an OutOfMemoryError or
StackOverflowError, if a night's job fails or is wrong, or if a statement within the documented limits is refused or wrong. A
hostile statement may time out after 40 s.

**The wrong guess was that batches were the whole problem.** With the rules above in place, the first run killed all three workers
within ten episodes. None of these is a batch:

| Cause | Change |
|---|---|
| A UNION ALL of 2,000 queries: 2,000 tasks each reported on every node of the plan | Reports leave out nodes that returned nothing |
| 1,500 columns: about 26 KB of statistics for each, in each task | Only the first 128 columns have samples and sketches |
| COPY: chunks waited for a slot in memory, up to 64 MB | They wait on disk if there is no room, and a coordinator sends no more than an eighth of the workers' memory |
| A hash table of 4 MB keys grew its array by half, unreserved | Growth is reserved beforehand, and a task reserves for the wide rows that it is processing |
| 20,000 output columns planned for over a minute, past their timeout | PostgreSQL's limits on columns; binding and rewriting check for cancellation |
| `system.partitions` listed a million empty partitions in one answer of the catalog | The coordinator fills them in |

These were found by reading, and the fuzzer now covers them: a million hash bounds were a million objects on every node, and a million
destinations in the tasks (even bounds are now computed, and a task has one destination); a large constant was sent once for each use;
a counted repetition in a regular expression is compiled as copies; reading a number takes the square of its length.

## The recorded run
`./stowage bench hostile --episodes 132 --seed 7 --time-cancels` at 626dbce took 12 minutes on a very busy machine.

| | |
|---|---|
| Hostile statements | 512: 423 succeeded, 58 met a limit, 2 were out of range, 29 timed out (4 of those only after 40 s; the others had short timeouts on purpose) |
| Nodes that died, or logged an OutOfMemoryError or StackOverflowError | none |
| Jobs of the night | 1,480, all right |
| Wrong answers | none |
| **Refused, though within the limits** | **2** |
| From a timeout of 2 s to an idle cluster, for 14 endless statements | 21 to 514 ms for the 12 that reached it. Two writes to a million partitions failed sooner, at the limit on filled partitions. |
| The latest answer to any timeout | 1.5 s, for a statement of several megabytes |
| The fullest worker's heap after a full collection | 162 of 170 MB |

**So this run failed its own check.** Both refusals were `max(u)` over a frame of five rows: the window kept the texts of frames
that it had passed, up to 1,024 of them. The next commit releases them. The episodes that had met this were then run again with
the same seed, and passed. The last row shows that a worker of 300 MB has little to spare: reservations for the batch being
processed are granted even by a full pool.

**The whole run was repeated at d08d39a, on a quiet machine of eight cores, and passed.** Of 512 statements, 426 succeeded, 58 met a limit, 2 were
out of range and 26 timed out. No node died, and all 1,320 jobs of the night were right. Every timeout was answered within 0.5 s. The cluster was idle
within 0.3 s of it, except after a write to a million range partitions, which took 2.4 s and so misses "about a second".

The short form, in `HostileStatementsTest`, took 56 s on the same busy machine.

## What it costs narrow rows
The kernel benchmarks were run before (b36e347) and after, side by side, in nanoseconds of thread CPU time per row, best of twelve.
The machine was so busy that one build's `substring` gave both 12 and 20, so only a change of more than about a tenth could show. Where a
benchmark was run several times, this is its best.

| | Before | After |
|---|---|---|
| Filter of five conjuncts | 2.5 | 2.5 |
| DECIMAL arithmetic | 8.2 | 8.2 |
| `substring` | 12.3 | 12.6 |
| LIKE with two infixes | 17.1 | 18.4 |
| Aggregate, 100 groups; a million | 12.0; 77 | 11.9; 79 |
| Hash join, dense keys | 14.8 | 14.0 |
| Running sum | 37.8 | 38.3 |
| Sort by two keys; on disk | 154; 359 | 167; 396 |
| Parquet scan; write | 78; 248 | 74; 265 |

LIKE was about 7% slower in most runs. The sorts and the write were run once, and may be as much slower.

## What is left
- Each statement's parsed form is bounded, to about a quarter of the coordinator's heap. The sum over sessions
  [is now bounded too](bugs/limits-planning-kills-coordinator.md).
- A client that stops reading keeps one page on the coordinator, which for the widest rows is 16 MB.
- The limit on a row assumes that workers are alike. A table written by large workers may have rows that small ones refuse.
- Parsing and sending a statement of many megabytes come before its timeout starts.
