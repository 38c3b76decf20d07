# The property model

**In short.** An operator requires one concrete routing and order, and a plan claims only the properties that were asked of it.

A property that is claimed and not true is a wrong answer. These choices were reasoned from the bugs of other optimizers, and
are tested by `must-stay.txt`, by the independent checker and by the differential fuzzer. None was chosen by timing.

## Requirements are concrete
The starting design had "clustered on a set" and "grouped on a set" as requirements. Here an operator that needs them first
turns them into one routing and one order, picked from what its input offers, and asks for that. The search then has one kind of
requirement, a join's two inputs can be planned apart and still fit, and the cost of skew follows from the requirement.

For the same reason a delivered order is a plain list of keys. Grouping is something an order implies. What is lost: a hash join
on a unique probe key returns rows grouped by that key, and we do not notice.

## A plan claims what was asked, and no more
A scan of several runs is sorted only if it merges them, and a hash join keeps its probe order through a spill only at a price. So
an order is claimed only where a parent asked for it, and executors do that work exactly when it is claimed. An output that nobody
asked an order of would then lose it; so a write without a declared layout is charged a small penalty for each property that its
output lacks. The penalty is large enough to make a merge worthwhile, but never a sort or an exchange.

## Dropped columns stay in the facts
Restating every property at every projection is where aliases multiplied exponentially in Spark, and where dependencies were
attached to the wrong column in DataFusion. Columns have query-wide ids, and a dropped one is simply still there for facts. Only
an exchange, a sort and the boundaries of unions and materialized outputs need real columns. A constant is a member of an
equivalence class, so it can be a routing key: rows hashed by (7, destination) meet a side that is moved to (7, a).

## Slices, not partitions, are what the optimizer sees
Every declared hash table is cut at the placement's slices as well as at its own partitions. To the optimizer all of them have the
same scheme, so 8 partitions against 12, or a split against an unsplit table, are not special cases. A scan may also deliver any
refinement of its slices, at a cost, which covers ranges with different bounds. The scheduler cuts tasks finer again wherever
all files allow.

## Exchanges only where the naive plan has one
The usual enforcer may put an exchange anywhere. Ours is offered only at the input of an operator whose counterpart in the naive
plan moves the same rows, which is what makes the byte bound local. Elsewhere a requirement is met in place or fails.

## What the checker caught
The search claimed `hash(7)` for a full join whose only routing key was a constant. The rule for padded rows is "a row with a
NULL key may be anywhere", and a constant is never NULL, so the claim said more than the rule supports. Such routings are no
longer offered.
