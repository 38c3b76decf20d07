# Adapting a running job within the byte bound

Estimates cannot keep the promise that a job never moves more than its naive plan. These choices were reasoned; the figures come
from `AdaptiveExecutionTest`.

## Outputs are held unrouted
A stage's output stays where it was made, and is routed when the next stage asks. So after each wave of stages the whole rest of
the job can be planned again from exact sizes, and nothing that was done for the old plan is wasted. A build side estimated at
1,000 rows and measured at 200,000 is repartitioned, and the job moves exactly the naive plan's bytes. The price is a second pass
over outputs that are too large for memory.

There is one path for every change: a new width, a refused broadcast and sampled bounds are all inputs to the same search, and
every new plan passes the checker.

## One ledger for the job
The design's rule was local: each operator against its own twin. In a star join that would mean measuring the output of every
join before the next broadcast. The ledger adds up the job instead: what is proven of the naive plan's bytes at the operators that
have run or are about to, against what they move. A stage starts only if the sum stays at or above zero. What has not started can
always repartition at no loss, so the job cannot end in debt. Each operator still has at most one exchange at each input.

Proof comes, cheapest first, from the manifest, from counting an input's first rows, and from running that input as a stage.

An exchange is charged in full even when its reader stops early. Otherwise a LIMIT would make the naive plan look cheaper than it
is by definition, and the comparison would depend on timing. Workers count too, and a count above the charge is an error.

## Hot keys are a rewrite
A join with hot keys becomes the union of two joins, on `KEY_HASH(keys) IN (...)` and on its negation. The hot half has few
partners, so the ordinary search broadcasts them under the ordinary ledger, and no worker knows about skew. With half of one
input on one key, the job moved under 76% of the naive bytes. A special exchange would save two passes over the held rows.
Aggregates are split likewise; see [plans.md](plans.md).

## Samples
Range bounds and hot keys come from about a thousand keys for each stage, evenly spaced over each task's output. They travel in
task reports, like row counts, and are charged to no planner. The design asked for samples chosen by row content so that the charge
would be equal; hashing whole rows for that costs more, and hashing only keys would hide the skew that we are looking for.

## Inputs with no common holder
Table files are never read remotely. The stray input is run where it lies, up to the operator that needs it, and only the pieces on
other workers are fetched. With one partition of twelve astray, under a twentieth of the naive bytes moved.
