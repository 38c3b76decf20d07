# The plan checker

A wrong claim in the search is a wrong answer, so a second derivation accepts each final plan. It was written from the
model's rules, without reading the search.

## Facts without rules for each join
Keys and dependencies through outer joins are where other systems went wrong, mostly in tables of special cases. Three
devices replace those (reasoned; no other model was built):
- A dropped column is thought of as still there, and an aggregate's row as its group's first row. Nothing is restated.
- Each row has an imagined identity that determines it. A key is whatever determines the identity, so "a key survives if the
  other side's join columns are a key" is a closure and not a rule.
- A padded side has an imagined flag. Its dependencies hold given the flag, and any column without NULLs tells the flag. A
  key that can be NULL is lost by the same closure.

`JoinFactRulesTest` compares derived facts with real rows; 100,000 random trees of up to three joins of all kinds showed no
false one. `PartitionPruningCheckTest` does the same for the intervals that a scan skips.

## Which tables need a data version
A data version makes a job stale at every INSERT, so it should be listed only if a key or a NULL count is really used.
Tracking the origin of every fact would touch every rule. Instead the checker runs with no table's contents, and only if that
fails, with all of them and then with halves left out.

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
That a TopN, PartialLimit or TopNPerGroup drops rows by its consumer's order is checked only where no union or held plan
lies between them. Its count is checked through unions, but not across a held plan.
