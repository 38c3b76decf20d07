# The search

**In short.** Our own top-down memo keeps one plan for each group and requirement, within a budget that counts work. A clock
[was added later](bugs/limits-planning-has-no-bound.md), for the rare search that takes too long all the same.

The problem: join order, algorithm, routing and order all depend on each other, and a job of 60 operators must be planned in
well under 3 s. Calcite's top-down planner was measured beforehand at over 30 s for six tables, so the memo is our own.

## One winner for each group and requirement
Keeping only the cheapest plan is right only if no parent's cost depends on which plan won. Skew breaks that: a filter over a
plan that ends in one task is slower than over a spread one. Two ways out were considered, on paper:
- keep a list of plans that are cheapest for their largest partition, which multiplies the search;
- charge skew only at operators that ask for a concrete routing, so that it follows from the requirement. A filter or a broadcast
  join over a skewed input is then costed as if even, but the competing plan has to read the same skewed input first.

We chose the second. `SearchTest` compares the result with a search that remembers and bounds nothing, on 300 random jobs of one
to three moving operators: the costs are equal to nine digits, with under a tenth of the alternatives costed. A first run with up
to four such operators agreed too, and took 50 s.

Cost bounds are local to a goal, which is a group with one requirement. A limit handed down from the parent prunes more, but a
goal that failed under one limit must be searched again under the next; that was not built.

## Which properties are requested
No subset or permutation of keys is ever listed. Each group collects at most 8 routings and 6 orders that can be had from
below. A routing from a table must be taken whole; one from an exchange further down may be narrowed to any of its keys, which
is how one exchange by `a` comes to serve operators on (a, b, c), (a, c) and (a).

## Join order, and what more search buys
Splits are ranked by a rough cost that knows which relations are stored by which keys: all splits for up to 10 relations, and
contiguous ranges of a greedy order for more. The first pass takes one split for each set and always finishes. Later passes take
2, 4, 16 and all, within a budget counted in alternatives costed.

`./stowage bench planning --jobs 600 --budget N`, on a loaded machine, so the times are rough; the costs do not depend on load.

| Budget | Geometric mean of cost | p50 ms | p99 ms | Jobs that ran out |
|---|---|---|---|---|
| first pass only | 6.374e11 | 7.9 | 61 | 600 |
| 2,500 | 6.354e11 | 11 | 52 | 292 |
| **10,000** | 6.284e11 | 18 | 111 | 221 |
| 40,000 | 6.282e11 | 19 | 359 | 144 |
| 150,000 | 6.274e11 | 17 | 1,348 | 87 |

Wrong guess: the budget started at 40,000, on the belief that the full cost model would often overrule the rough ranking. All
passes after the first gain 1.6% together, and 10,000 alternatives get nearly all of it. The mean hides single jobs that gain
more.

A profile showed 8% of the time hashing types inside columns and 8% comparing range bounds. Columns now hash by id, and the
common cut of two schemes is made once.

## The planning benchmark
`./stowage bench planning --seed 7` with a 1 GB heap, at commit 3590577, while the machine's 32 cores were busy with other work:
9,000 jobs of 5-60 operators against 600 workers, from SQL text to checked plan on one warm thread.

| | Jobs | p50 ms | p99 ms | Longest ms | Ran out of budget |
|---|---|---|---|---|---|
| Chains | 1,500 | 40 | 122 | 325 | 883 |
| Stars | 1,500 | 39 | 111 | 203 | 916 |
| Cliques | 1,500 | 48 | 138 | 188 | 1,149 |
| Stacked windows | 1,500 | 7 | 29 | 49 | 0 |
| Wide unions | 1,500 | 10 | 87 | 219 | 0 |
| Mixed | 1,500 | 11 | 86 | 185 | 184 |
| 25 operators or more | 2,620 | 43 | 138 | 219 | 1,420 |
| **All** | 9,000 | 17 | 113 | 325 | 3,132 |

A job that runs out of budget gets the best plan found so far.

## Shared subplans
Readers are planned first, as if the subplan could have any layout that it offers, and then vote. The subplan is planned for the
winner, and the readers again against what it really delivers. That is three linear passes where trying every combination is
exponential; the price is that a vote counts readers and not bytes.

## The join order depends on the catalog alone
The byte bound compares with the naive plan of the same join order. If `SET broadcast = off` could change the order, there would
be two bounds. So the order is always chosen with broadcast on, and the other settings plan that order again.

## The clock had to go
The search first had a clock as well, which stopped it after 1.5 s. In a run of 20,681 jobs under faults, one job claimed a bound
1.5% above its naive run. That run had been planned just after a blackout, by a cold process on a busy machine, in 2,462 ms.

Three guesses were tried on 14 instances of the job, a join of ten tables, each in four processes:

| What varied | Instances whose join order changed |
|---|---|
| The process, and with it the order of Java's hash sets | 0 |
| One to six live workers; their memory; whether facts about the tables' contents are used | 0 |
| The search stopped after 1,024, 4,096 or 8,000 alternatives | 0 |
| The search stopped after 256, at the clock's first reading | 14 |

So the clock had given the naive run another join order. A clock of CPU time would survive a pause but not a cold process, so
there is none now. What it protected is kept by spending less: a job gets a tenth of the budget, and more in proportion to the
cost of its first plan, up to all of it at four core-seconds. For the same reason the order is now chosen for all registered
workers, up or not, and always using the facts about the tables' contents, though neither was seen to matter.

## Jobs with many stages in sequence
The rest of a job is planned again after each wave of stages, so a join of 64 tables was planned for 3.3 s in all, on a busy
machine. Those re-plans only improve physical choices, and so may depend on a clock where the join order may not. They now stop
after half a second in all. Those that the byte bound demands still happen, and the fuzzer runs a seventh of its jobs with no
others. After a second in all, the next refused broadcast ends broadcasting for the job ([found by the SQL
fuzzer](sql-fuzzing.md)).

Three other causes of slow planning were [found from outside](outside-check.md). NOT IN read its subquery twice, so nesting doubled
the plan: a subquery with NOT INs of its own is now shared. The checker's facts doubled with every self-join of a WITH query: beyond 256
it keeps a summary of them, which is sound but may know less than the search. One estimate was quadratic in the number of aggregates.
