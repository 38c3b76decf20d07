# Adapting a running job within the byte bound

**In short.** Stages are measured before their rows move, and a stage starts only if the job is proven to stay within the naive
plan's bytes.

Estimates cannot keep the promise that a job never moves more than its naive plan. These choices were reasoned; the figures come
from `AdaptiveExecutionTest`.

## Outputs are materialized before they are partitioned
A stage's output stays on the workers that produced it, and is partitioned only when the next stage asks for it. Stages run in
*waves*: all those whose inputs are ready start together. So after each wave the whole rest of the job can be planned again from
exact sizes, and nothing that was done for the old plan is wasted. A build side estimated at 1,000 rows and measured at 200,000 is
repartitioned, and the job moves exactly the naive plan's bytes. The price is a second pass over outputs that are too large for
memory.

There is one path for every change: a new width, a refused broadcast and sampled bounds are all inputs to the same search, and
every new plan passes the checker.

## One shuffle budget for the job
The design's rule was local: no operator may move more than its *naive twin*, the same operator in the naive plan. In a star join
that would mean measuring the output of every join before the next broadcast. The shuffle budget adds up the whole job instead.
For every operator that has run or is about to, it is credited with the bytes that the naive plan is proven to move there, and
charged with the bytes that the operator really moves. A stage starts only if the balance stays at or above zero. An operator that
has not started can always repartition, which costs exactly what it earns, so the job cannot end with a negative balance. Each
operator still has at most one exchange at each input.

The proof of an input's size comes, cheapest first, from the table's manifest, from counting an input's first rows, and from
running that input as a stage.

An exchange is charged in full even when its reader stops early. Otherwise a LIMIT would make the naive plan look cheaper than it
is by definition, and the comparison would depend on timing. Workers count too, and a count above the charge is an error.

## Hot keys are a rewrite
A join with hot keys becomes the union of two joins, on `KEY_HASH(keys) IN (...)` and on its negation. The hot half has few
partners, so the ordinary search broadcasts them within the ordinary shuffle budget, and no worker knows about skew. With half of
one input on one key, the job moved under 76% of the naive bytes. A special exchange would save two passes over the materialized
rows. Aggregates are split likewise; see [plans.md](plans.md).

## Samples
Range bounds and hot keys come from about a thousand keys for each stage, evenly spaced over each task's output. They travel in
task reports, like row counts, and are charged to no planner. The design asked for samples chosen by row content so that the charge
would be equal; hashing whole rows for that costs more, and hashing only keys would hide the skew that we are looking for.

## Inputs whose files are on different workers
Table files are never read remotely. If no worker has the files of both inputs of a partition, one input is computed on a worker
that has its files, up to the operator that needs it, and only the task outputs on other workers are fetched. With one partition
of twelve in that state, under a twentieth of the naive bytes moved.

## A bound that was too low
A fuzzed job once shuffled 27 bytes where it had proven 26, and its seed did not repeat that. The order of events was suspected: grants to running stages, abandoned stages and relays. All of those guesses were wrong.
A seed's later jobs depend on how many files its earlier ones wrote, so the job had never come again. Replayed from the printed statements, it failed at once.

The files that a second layout does not cover were described with empty statistics, and their zero bytes counted as exact. That is a valid lower bound, but the guard of a transformed plan took it for an upper bound too.
It held 22 bytes to be at most one, and let the plan pass the point at which it could give way. Such files now have estimated statistics, and are bounded by the bytes of their whole table.

Reading for the wrong cause found a second hole. Stages run on while the guard counts rows, and could be granted spare bytes that its sum had already used. It now has none to spare while it counts.

## A move that was not free
A task may move to a worker that already has a message of its stage, since that message fetches the broadcast anyway. But the tasks of a union's other branch do not fetch it.
`scripts/fuzz 1032` sent a broadcast to three workers where one was paid for, and counted the rest as `retry_bytes` without any fault. A move is now free only beside a task that reads the same exchanges.
