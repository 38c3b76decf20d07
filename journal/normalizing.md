# Normalizing logical plans

**In short.** Pushdown and pruning run once, in a fixed order, and never evaluate a condition that can fail on rows it would not
have seen.

The optimizer only orders inner joins and picks algorithms, and the naive plan's byte bound starts from the same logical
plan. So pushdown, pruning and finding join keys happen once, before both, in `sql.rewrite`.

## Rules work on a draft of the plan, without column lists
Project, Join and Expand list the columns that they pass on. A rule that moves one operator would have to update every list in
between, and every rule would need that code. A draft (`sql.rewrite.draft.DraftPlan`) has no such lists: whatever is defined below
can be read. `DraftToLogicalPlan` writes them once, at the end, which is column pruning. This was reasoned; rules on the plan
itself were not tried.

The rules run once, in a fixed order, with no fixpoint. Median of 1,001 warm runs, on a busy machine:

| Raw plan | Operators | Time |
|---|---|---|
| TPC-H Q8 | 21 | 0.15 ms |
| 28 tables joined on one key, with a comparison to carry along all of them | 59 | 0.48 ms |
| The same with 56 tables | 115 | 1.40 ms |
| 29 tables in LEFT joins, half of which become inner | 60 | 0.33 ms |
| The same with 58 tables | 118 | 0.64 ms |
| A union of 18 branches under an aggregate | 69 | 0.47 ms |

The price is that a late rule can create an opportunity for an earlier rule, which does not run again. In 14 of 100,000 random
plans a Filter was left above a union; in the one examined, an input had turned out empty only after the filters had moved.

## Conditions that can fail
`WHERE a.k = c.k AND 10 / a.v > 2` must not divide by the zero in a row that has no match. But if everything that can fail
stayed where it was written, `a.week = b.week + 52` would be no join key. So `RuntimeErrorRisk` has three levels:
- **none** moves freely. Only these are copied, factored out of an OR, or implied by one.
- **overflow** (`+`, `*`, date arithmetic) keeps its order among the conditions on one input, but crosses joins. A query
  that relies on a join to keep out values at the edge of their type can fail here.
- **error** (division, a cast of text, `ln`) is never evaluated on a row that it would not have seen as written. It stays in a
  Filter above a tree of inner joins, because the optimizer would move a residual. The one exception is an equality that saves a
  join from having no key at all.

## What random plans found
`NormalizerAgreementTest` runs raw and normalized plans through a plain interpreter, and demands equal rows, and no new error.
- Turning `x <=> 5` into `x = 5` under a filter looked harmless, since a filter treats FALSE and NULL alike. But an AND
  inside an OR stops at FALSE and goes on after NULL, so the division behind that guard failed: 3 plans in 100,000.
- Dropping unused columns only near the end was a wrong guess: an unused window still blocked filters. It now also runs first.
- An aggregate whose keys had become one column by renaming was emptied into a VALUES with that column twice.

After these, 600,000 random plans on three data sets each agreed.

## SEMI joins
Without statistics, a SEMI join is pushed to its table only if it has nothing but keys and its right side is filtered. That
moves TPC-H Q18's and Q20's, and leaves Q21's above the joins that drop most of its rows. The choice was reasoned from these
plans, not timed.
