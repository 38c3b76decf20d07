# Choosing between logical plans

## The problem
Only inner joins had alternatives in the memo. Everything else about the logical plan was decided by the normalizer, which sees no statistics and
so can apply only rewrites that always pay. Five jobs of the freight night, rewritten by hand, had moved 12% fewer bytes for the whole night. TPC-H 17
and 20 moved whole tables to produce a few thousand rows. Those rewrites pay only sometimes, so they need costs.

## An alternative is a group of its own
A rule takes a `LogicalPlan` and returns others. Each becomes a new group, which shares the unchanged groups with the original, and the search may
ask it for whatever was asked of the original. Two other designs were rejected on paper:
- **More expressions in the same group**, as in Cascades. Our groups know facts about columns that have been projected away, and the search skips
  exchanges because of them. A transformed plan may not have those columns at all, and the checker would then reject it. So if a transformed plan wins,
  its logical plan is searched once more as written, with facts derived for it alone. The naive planner and every re-plan already worked that way.
- **Planning each rewritten query separately.** That repeats the whole search for each rule and each combination of rules.

What a rule builds is offered only to the rules after it in the list, so rules combine and cannot loop. A job gets alternatives of 600 operators
in all, and a pass of at most 5,000 costed alternatives for them. Both limits count work, so the choice does not depend on a clock.

## The naive twin
**The naive plan is that of the transformed logical plan.** The choice is made together with the join order: once, from the catalog alone, and
before anything runs. The shuffle budget and the checker needed no change.

| Rule | What the naive plan then repartitions |
|---|---|
| `AggregateBelowJoin`, `DeduplicateSemiJoinInput` | The lower aggregate's input, and its groups in place of that input at the join |
| `AggregateBelowExpand` | The rows once for the lower aggregate, and the copies of its groups for the upper one |
| `ComputeBeforeExchange` | The same rows, which are narrower |
| `ReduceBySemiJoin` | Both inputs of the semi join, and the remaining rows in place of all of them further up |
| `PullUpOuterOrSemiJoin`, `PushDownOuterOrSemiJoin` | The inputs of the same joins, in their new order |

An added operator can raise the bound, which is why [an earlier entry](run-time-filters.md#across-an-exchange) turned the semi join down. Measured, the
naive plan grew by 2.4% on the night and shrank by 2.1% on TPC-H. But for `handovers` it grew from 19 to 46 MB, while the job itself fell from 19 to 8.
So the promise does not say that a job moves no more than the naive plan of the *untransformed* query, just as it says nothing about other join
orders. `SET transformations = off` gives that bound. The alternative, a bound that holds for both plans, would need the size of intermediate results
that are never computed.

## No new errors
A moved expression sees rows that a join would have dropped. `InfallibleExpressions` therefore lists what may move, and is stricter than the normalizer,
which lets an overflow cross a join as PostgreSQL does. DECIMAL arithmetic qualifies where the types prove that it fits, and integer arithmetic never
does. A lower sum is kept in 38 digits, with 13 to spare. Sums of DOUBLEs are not split, because they would be rounded twice.

## What it saves
MB at scale 0.2 on 8 workers in one process, without second layouts, at 7abec4d: three rounds of the freight night (120 jobs) and the 22 queries of TPC-H.
Every job gave the same answer under all these settings. The rules were designed with these two workloads in view.

| | Night: `shuffled_bytes` | `wire_bytes` | TPC-H: `shuffled_bytes` | `wire_bytes` |
|---|---|---|---|---|
| No rules | 224.8 | 46.8 | 30.4 | 4.71 |
| Only `AggregateBelowJoin` | 211.0 | 44.5 | 27.9 | 4.05 |
| Only `AggregateBelowExpand` | 213.6 | 45.4 | 30.4 | 4.71 |
| Only `ComputeBeforeExchange` | 216.9 | 45.8 | 30.4 | 4.71 |
| Only `ReduceBySemiJoin` | 225.0 | 46.8 | 15.3 | 2.84 |
| Only `DeduplicateSemiJoinInput` | 224.8 | 46.8 | 29.0 | 4.39 |
| Only `PullUpOuterOrSemiJoin` | 224.8 | 46.8 | 30.4 | 4.71 |
| Only `PushDownOuterOrSemiJoin` | 224.8 | 46.8 | 30.4 | 4.73 |
| **All rules** | **192.4** | **42.0** | **11.5** | **1.89** |
| `blind`, without and with the rules | 686, 571 | 126.6, 108.9 | 130, 118 | 18.3, 14.7 |
| `naive`, without and with the rules | 1,578, 1,616 | 273, 280 | 538, 527 | 91.3, 89.8 |

Before these, dropping NULL join keys ahead of an exchange had taken the night from 227.2 and 47.5 MB. Together that leaves 88.6% of its `wire_bytes`,
about what the rewrites by hand left, and 40% of TPC-H's. On the night `blind` gains more than `aware` does.

| Job | `wire_bytes` in kB, before and after | Mainly by |
|---|---|---|
| `trip_loads` | 7,051, 5,192 | `AggregateBelowJoin` |
| `handovers` | 3,445, 1,972 | `AggregateBelowExpand` |
| `service_levels` | 2,613, 1,702 | `ComputeBeforeExchange` |
| `customer_volumes` | 1,146, 674 | `AggregateBelowJoin` |
| `visits` | 991, 896 | `ComputeBeforeExchange` |
| TPC-H 17 and 20 | 1,132, 10 and 763, 21 | `ReduceBySemiJoin` |
| TPC-H 13 | 977, 320 | `AggregateBelowJoin` |
| TPC-H 22 | 571, 275 | `DeduplicateSemiJoinInput` |

Planning takes longer. These are 900 jobs of `bench planning --seed 7` for 600 workers at 6b2efd2, timed by the thread's CPU clock because the
machine was busy. By the wall clock, p99 with the rules was 147 ms in one run and 234 ms in another.

| Second layouts of each table | Rules | p50 ms | p99 ms | Longest ms | Geometric mean of the estimated cost |
|---|---|---|---|---|---|
| None | off | 11 | 82 | 157 | 1.03e12 |
| None | on | 18 | 144 | 270 | 0.87e12 |
| Two | off | 22 | 96 | 177 | 0.82e12 |
| Two | on | 31 | 143 | 246 | 0.73e12 |

## What did not pay
- **Reordering outer and semi joins saves no bytes on either workload.** It stays because it wins the plan tests' cases, and because
  `scripts/fuzz-sql 300277`, which [ran for over 120 s](sql-fuzzing.md#the-timeouts) for lack of it, now passes.
- **Savings in CPU time alone.** At first any cheaper estimate won. That aggregated `journeys` below a join that moves nothing, and reordered TPC-H 21.
  On a busy machine the first took 580 ms of CPU instead of 550, and the second 660 instead of 480. The cost model does not know what run-time filters
  save. A transformed plan must now save 2% of the cost in exchanges, or else half of the cost ([later a quarter](untuned-plans.md#choices)). That is tested for each group and again for the whole plan.
- **Semi joins on the night.** They were chosen for `revenue_leaks` and `anxious_recipients` and saved nothing, since the other table's range of keys
  had already removed most of those rows. The rule now allows for that range.
- **A rule that drops NULL keys.** It applied to nearly every join, doubled the alternatives, and needs no costs. It became part of
  `JoinKeyRangePushdown`, which now also passes ranges through unions. Neither workload has a join over a union that this narrows.
- **Two jobs got worse.** `account_reviews` moves 4% more. Under `blind`, TPC-H 18 moves 50 MB instead of 29. Both of its plans expect many orders to
  pass the HAVING, and nine do. The original happens to have a stage that ends there, so the nine rows are measured and broadcast, and the transformed
  plan does not. The first guess, that the lower aggregate forced an exchange of its own, was wrong: forbidding that changed nothing.

## How it is tested
`SET transformations = always` forces every proposal, since few pay on tiny tables. Both fuzzers run their cases again that way, and count the rules.
At 7abec4d the layout fuzzer passed 4,000 jobs, and the SQL fuzzer found no wrong answer or error in 5,971 queries. The rarest rule was applied to 167 and to 194
of them. That run of the SQL fuzzer still ended as failed, because a JVM's first query was planned for 3.1 s on an overloaded machine. Repeated when warm, it took
under 0.5 s with or without the rules. Another 3,978 queries at 6b2efd2 (seed 420000) were all right too, and that run failed the same way, with a load
average near 100. One of its two slow plans took 11 s and was not printed. When the seeds were repeated, the only slow ones were among the JVM's first
queries, at 3.2 s. The limit of 3 s has yet to be checked with these rules on a quiet machine.

The fuzzers guard failing expressions by conditions and not by joins, so `TransformedQueriesTest` covers that by hand.

## Not built
- Expressions over the padded side of an outer join, and any rule for FULL joins beyond aggregating an input.
- A semi join whose keys come from a join or a shared subplan, or that has several keys. They come from one column of one scan.

## An early aggregate that was only guessed to shrink
Several keys are estimated to make at most half as many groups as there are rows, since people seldom group by keys that tell all rows apart. `AggregateBelowJoin` does just that: it adds the join's key.
A year of legs by shipment and lane was expected to shrink from 2.6 to 1.1 million rows. The job ran that plan, gave it up, and took 2.5 to 2.8 times the processor time of the plain plan.

Below joins that move nothing, the rule saves no bytes, so a guess from several keys must now promise a quarter of the rows. The job then takes 1.1 times as long as with `transformations = off`, and a round of the night shuffles exactly what it did.
Dropping the cap for every early aggregate was not tried, since `trip_loads` owes a quarter of its bytes to such a guess.
