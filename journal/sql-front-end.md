# A direct front end, and one general decorrelation

## The problem
A review found six queries with wrong rows and nine with false errors, all between the text and the logical plan. Ten of the
fifteen had a subquery. A query was respelled token by token, parsed by Calcite, masked so that Calcite saw no types, validated,
converted, and only then typed. Subqueries went through our own pull-up and, where that failed, through Calcite's decorrelator,
which [calcite.md](calcite.md) shows being overruled again and again. One fault was elsewhere: `StrengthenOuterJoins` passed a
filter's conditions into a side that was still padded.

## Options
| Option | Why, or why not |
|---|---|
| Mend each case | The list was a sample. Some cases could not be mended from outside: Calcite moves a subquery out of its CASE, and an argument out from under its FILTER, before we see the tree. |
| Calcite's parser, with our own analysis | Keeps the respelling of tokens, through which every new piece of syntax must pass. Not tried. |
| PostgreSQL's own parser, or a full ANTLR grammar of it | The first is native code in the coordinator. The second has many times the rules that we could bind. Not tried. |
| **A small ANTLR grammar over our lexer, our own analysis, and decorrelation on our own plan** | Chosen |

## How it works
**Parsing.** The lexer was ours already, and stays. One pass over its tokens marks the parentheses that hold a query, so the parser
never has to look over a whole subquery to tell `((SELECT 1) + 1)` from `((SELECT 1) UNION ...)`. It runs in SLL mode only.

**Analysis.** Names are resolved and typed in one walk. A subquery stays in its expression as a placeholder column with arguments,
and a lateral join is an ordinary join whose right side reads its left. So the analyzer knows nothing of decorrelation, and the
plan needed no new operator.

**Decorrelation** has one rule for each operator (Neumann and Kemper, 2015). A part of a subquery is held as a plan without outer
columns, plus conditions that pick one outer row's rows. The join with the domain, the distinct outer values, is made only when a
condition cannot pass an operator, and what it leaves is again such a condition. So the plain semi, anti and left joins of the
textbooks are the case in which no domain was ever needed, and not a second mechanism. It works from the outside in (Neumann, 2025):
when it reaches a subquery, the plan around it is already free of outer columns and can be shared, so nesting is linear. Correlated
NOT IN, which doubled the plan at each level and was refused beyond 7, now takes 16 operators a level.

**Guards.** A join evaluates a subquery for all rows, and its inner expressions for rows that no outer row selects. So before
anything that can fail, a subquery is joined to the domain of just those outer rows that pass the CASE, COALESCE, AND or OR around
it. The price is that the outer query is held and read twice, and it is paid only by subqueries that can fail.

## Figures
| | Before | After |
|---|---|---|
| Text to normalized plan, median and slowest of 22 TPC-H queries (best of 150 runs each, busy machine) | 1.67 and 2.38 ms | 0.49 and 0.67 ms |
| The same for 40 jobs of the freight night | 1.44 and 3.00 ms | 0.46 and 1.52 ms |
| INSERT of 10,000 rows, first run and best of four | 488 and 225 ms | 212 and 132 ms |
| `Binder.warmUp()` | 3.5 s | 1.5 s |

The normalized plans of those 62 queries are the same but for the names of computed columns, and that a FILTER's condition is no
longer wrapped in a COALESCE, which spares two of them a projection. None of the optimizer's plan tests changed.
