# Joins that multiply are folded

## The problem
A plain query of four freight tables joined 18 billion rows where 160,681 were expected, and its rewrite took 38 ms. Counts of distinct values miss keys that are busy in several tables.
So `AggregateBelowJoin` seemed not to pay, or the guard refused it, and re-planning could not help because the rows multiply within one stage.

## What was built
A `Fold` is the eager aggregation of Yan and Larson (1995), as an operator that returns the columns of its input. Like our `PartialAggregate`, it passes rows through where they do not shrink.
Snowflake holds patents on placing aggregates below joins and deciding at run time, such as US 10,997,173. Their text was not consulted, and nobody has compared this design with their claims.

| Option | Outcome |
|---|---|
| A logical aggregate | Tried as a prototype. It left 9% of the time on STATS and 49% on the Join Order Benchmark, but asked for exchanges: costed for 600 workers, six queries more than doubled their bytes. |
| Let every accumulator take weights | Not built. It would serve DOUBLEs and variances, but every fused and streaming path would have to learn it. |
| A count of further rows, which is NULL for none | Built. A row that was not folded is no wider, and `count(*)` becomes `count(*) + sum(repeats)`. |

An exchange above may carry a row without any of its columns, for one byte. A count takes eight, so only groups of nine rows or more are replaced by one. Then no exchange carries more than its naive twin, and no guard is needed.
Extremes and counts are never folded together: the smaller groups' rows would have to be kept to stay within the bound. For the same reason a summed column is a key of its input's fold.

Uniqueness comes from the statistics of whole tables. It decides only where a fold is tried.

## The guard's exception
A transformed plan used to run on without a proof if the plain one was expected to join a billion pairs. [That is gone](bugs/plan-uncounted-join-shuffles-more-than-naive.md).
