# A direct front end, and one general decorrelation

**In short.** Queries are parsed by a small ANTLR grammar, and analyzed and decorrelated on our own plan by one general algorithm.

## The problem
A review found six queries with wrong rows and nine with false errors, all between the text and the logical plan. Ten of the
fifteen had a subquery. A query was respelled token by token, parsed by Calcite, masked so that Calcite saw no types, validated,
converted, and only then typed. Subqueries went through our own pull-up and, where that failed, through Calcite's decorrelator,
which [calcite.md](calcite.md) shows being overruled again and again. One fault was elsewhere: `SimplifyOuterJoins` passed a
filter's conditions into a side that was still padded.

## Options
| Option | Why, or why not |
|---|---|
| Fix each case | The list was a sample. Some cases could not be fixed from outside: Calcite moves a subquery out of its CASE, and an argument out from under its FILTER, before we see the tree. |
| Calcite's parser, with our own analysis | Keeps the respelling of tokens, through which every new piece of syntax must pass. Not tried. |
| PostgreSQL's own parser, or a full ANTLR grammar of it | The first is native code in the coordinator. The second has many times the rules that we could bind. Not tried. |
| **A small ANTLR grammar over our lexer, our own analysis, and decorrelation on our own plan** | Chosen |

## How it works
**Parsing.** The lexer was ours already, and stays. One pass over its tokens marks the parentheses that hold a query, so the parser
never has to look over a whole subquery to tell `((SELECT 1) + 1)` from `((SELECT 1) UNION ...)`. It runs in SLL mode only.

**Analysis.** Names are resolved and typed in one walk. A subquery stays in its expression as a placeholder column with arguments,
and a lateral join is an ordinary join whose right side reads its left. So the analyzer knows nothing of decorrelation, and the
plan needed no new operator.

**Decorrelation** has one rule for each operator (Neumann and Kemper, 2015). A part of a subquery is represented as a plan without
outer columns, plus conditions that pick one outer row's rows. The join with the domain, the distinct outer values, is made only
when a condition cannot pass an operator, and what it leaves is again such a condition. So the plain semi, anti and left joins of
the textbooks are the case in which no domain was ever needed, and not a second mechanism. It works from the outside in (Neumann,
2025): when it reaches a subquery, the plan around it is already free of outer columns and can be shared, so nesting is linear.
Correlated NOT IN, which doubled the plan at each level and was refused beyond 7, now takes 16 operators a level.

**Guards.** A join evaluates a subquery for all rows, and its inner expressions for rows that no outer row selects. So before
anything that can fail, a subquery is joined to the domain of just those outer rows that pass the CASE, COALESCE, AND or OR around
it. The price is that the outer query is materialized and read twice, and it is paid only by subqueries that can fail.

## Figures
| | Before | After |
|---|---|---|
| Text to normalized plan, median and slowest of 22 TPC-H queries (best of 150 runs each, busy machine) | 1.67 and 2.38 ms | 0.49 and 0.67 ms |
| The same for 40 jobs of the freight night | 1.44 and 3.00 ms | 0.46 and 1.52 ms |
| INSERT of 10,000 rows, first run and best of four | 488 and 225 ms | 212 and 132 ms |
| `StatementBinder.warmUp()` | 3.5 s | 1.5 s |
| Lines from tokens to a plan without subqueries, when the new one arrived | 5,322 | 5,483, of which 203 are grammar |
| Libraries | Calcite and Babel, with their dependencies | ANTLR's runtime |

The normalized plans of those 62 queries are the same but for the names of computed columns, and that a FILTER's condition is no
longer wrapped in a COALESCE, which spares two of them a projection. Three of the optimizer's plan tests changed, in the name of a column only.

## What the SQL fuzzer found
About a quarter of its queries failed on the old front end. Of the first 2,980 that were judged on the new one, none was wrong or refused; one
gave a false error, one an internal error in the plan checker, and three took over 3 s to plan on a busy machine. Longer runs found the rest:

| Fault | Cause |
|---|---|
| False 22003 in a subquery under a CASE or FILTER | Only errors such as division by zero were guarded. Overflows now are too, where an expression reads an outer column or stands under a guard. |
| Wrong rows for `SELECT k, k AS a ... GROUP BY a, ROLLUP (k)` | Keys were told apart by value. In PostgreSQL an alias or a position names one output. |
| False 42803 for a subquery in `GROUPING SETS (((SELECT ...)))` | The extra parentheses counted as part of its text. |
| NULL for `coalesce(2, 1)` under `ROLLUP (CAST(2 AS integer))` | The output had been folded to the key's value. A constant is now a key only where it is written as one. |
| Wrong rows for `JOIN ... USING (x) GROUP BY GROUPING SETS ((x), (t.x))` | With sides of different types, PostgreSQL's merged column is not the narrower side's. |
| Plans that took over 3 s | The optimizer's first pass had no bound: up to 133,000 alternatives for 217 operators. After 20,000 in one search, or 40,000 in a job, it now takes the first alternative that works. In a trial with the job's bound at 60,000, two of the slowest plans were estimated 23% and 32% more expensive for it. |

An overflow in a subquery's own columns is still not guarded by its correlation. That would need a domain, and so a second reading of
the outer query, for every `sum(price * quantity)`.

## Bounds on planning
`PlanBuildingBudget` counts the columns that pass through each operator while the plan is built, and `PlanComplexityLimit` weighs the normalized
plan. Both refuse with 54001, and neither reads a clock. The weights come from generated statements, timed from text to checked plan on a
busy machine before there were any:

| Statement | Time | What was slow |
|---|---|---|
| 1,000 correlated IN subqueries in a select list | 35 s, and then refused | Each passes on the results of all before it |
| ROLLUP of 1,000 keys | 23 s | A million values in one Expand |
| 1,000 WITH queries, each read twice | 5.7 s | One search for each shared subplan |
| 1,000 NOT INs in one WHERE | Stack overflow in the optimizer | 2,000 operators deep |
| 30 nested FULL JOINs with subqueries in ON | 8.6 s | The checker's facts about each reader of a shared subplan |

These are now refused. The bounds are calibrated on such shapes, and are no proof: the slowest that still passed, 30 nested
subqueries that each read every enclosing query, and 100 guarded EXISTS under one OR, took 1.4 s of processor time each.

## Wrong guesses
- That the new front end would be much shorter. It is as long, since it also does what Calcite's validator and decorrelator did.
- That a FULL JOIN with a subquery in ON could be a left join united with an anti join. That evaluates the subquery twice, so eight
  nested ones gave 7,204 operators. It now joins through the distinct pairs that match, and 30 give 663.
- That the fuzzer's slow plans were slow in the checker, as the generated statements were. A profile showed the search.
- That a constant in FROM could simply become a column. `date_trunc(unit, t)` with `unit` from a WITH query had worked, and a
  comparison with the old front end on 115 unusual statements showed that it no longer did.
