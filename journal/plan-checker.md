# The plan checker

**In short.** A second derivation of properties, which shares no reasoning with the search, must accept every plan.

A wrong claim in the search is a wrong answer, so a second derivation accepts each final plan. It was written from the
model's rules, without reading the search.

## Deriving keys without a rule for each kind of join
Keys and dependencies through outer joins are where other systems went wrong, mostly in tables of special cases. Three ideas
replace those tables (reasoned; no other model was built):
- A dropped column is treated as still present, and an aggregate's output row as its group's first input row. So no fact has to be
  rewritten at a projection or an aggregate.
- Each row has a virtual identity column, which determines all its other columns. A key is any set of columns that determines the
  identity. So "a key survives a join if the other side's join columns are a key" follows from the closure of the functional
  dependencies, and needs no rule.
- The side that an outer join pads with NULLs has a virtual column that says whether the row was padded. That side's dependencies
  hold given this flag, and any of its columns that has no NULLs determines the flag. A key that can be NULL is lost by the same
  closure.

`JoinFactRulesTest` compares derived facts with real rows; 100,000 random trees of up to three joins of all kinds showed no
false one. `PartitionPruningVerifierTest` does the same for the intervals that a scan skips.

## Which tables need a data version
A data version makes a job stale at every INSERT, so it should be listed only if a key or a NULL count is really used. Tracking
the origin of every fact would touch every rule. Instead the checker runs without any facts about the tables' contents. Only if
that fails does it run with the facts of all tables, and then it bisects them to find those that are needed.

## Time
30 tables of 600 partitions, 29 merge joins and an aggregate; median of 1,001 warm runs on a busy machine.

| | At first | Now |
|---|---|---|
| Inner joins, no contents needed | 1.7 ms | 0.07 ms |
| LEFT joins, no contents needed | 2.6 ms | 0.09 ms |
| Inner joins, one table's key needed | 16 ms | 0.9 ms |
| LEFT joins, one table's key needed | 27 ms | 1.3 ms |

The first guess was that the repeated runs were too slow and needed a cache. A profile showed something else: three quarters
of the samples were in `Scheme.equals`, comparing 599 bounds point by point. Hash schemes now compare an array.

## Not checked
That a TopN, PartialLimit or TopNPerGroup drops rows by its consumer's order is checked only where no union or materialized
subplan lies between them. Its count is checked through unions, but not across a materialized subplan.
