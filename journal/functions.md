# Functions beside DuckDB

**In short.** `bench features` finds the functions that cost far more than DuckDB's. Regular expressions now run on lazy deterministic automata, dates are parsed by a kernel,
and casts share COPY's fast paths. JSON, percentiles and several aggregates are still over twice DuckDB's time.

## Measured
Workers' processor time over DuckDB's, from single runs on a busy machine, where a ratio varies by about a third.

| Line | Before | With its kernel | Also with shared subexpressions |
|---|---|---|---|
| `to_timestamp(text, pattern)` | 1,900, at cbe1aa43 | 1.9 | 2.3 |
| Regular expression with alternatives | 25 | 1.0 | 1.1 |
| With a captured group | 27 | 2.5 | 1.6 |
| Replacing all numbers | 7.4 | 1.2 | 0.7 |
| Reordering four groups | not run | 6.5 | 3.7 |
| `translate` | 4.3 | 1.8 | 1.2 |
| A JSON path | 5.3 | 9.5, on a busier machine | 3.8 |

## Regular expressions
RE2/J has no deterministic automaton, so it follows every thread of the program at every character. Groups cost more again, since PostgreSQL's rule for them was worked out on sets of positions.

| Option | Verdict |
|---|---|
| `java.util.regex`, or Joni | They backtrack, so a user's pattern could take exponential time. |
| dk.brics.automaton | It builds all states at once, which `a[ab]{22}$` makes millions, and it has no anchors. |
| **States made as texts reach them, from our own parse tree** | Chosen. The tree and the rule for groups were ours already, and the library, its translation and a size estimator went. The earlier code is in 7b34d893. |

One automaton serves for finding a match, its start (read backwards), its end, and each division between groups. 240,000 random cases with anchors, lazy quantifiers and four groups gave what the earlier code gives.
Tests that needed a slow statement had used `(a?){400}(a*){400}b`, which now ends at once. They add two long cycles, so that each character makes a new state.

## A wrong guess
A JSON path took 2,500 ns a row in the cluster and 500 to 900 in a loop, and we blamed the parser. But every expression of one text column was compiled by itself, to be evaluated once for each dictionary entry.
So `length(x)` and `max(x)` each computed `x`, also where the column has no dictionary. Those rows now go through one shared compilation.

## Left
| Line | Times DuckDB's | Why |
|---|---|---|
| JSON | 3 to 4.5 | Each step of a path parses a String again. A stored jsonb would not. |
| Median, percentiles, mode | 4 to 5 | They sort all rows, where DuckDB selects. |
| `ln`, `sin` and `power` of DOUBLE | 3.8 | StrictMath gives the same bits on every machine, which computed copies and repeated tasks need. |
| Exact `ln`, `sqrt` and division | 6 to 16 | DuckDB computes in DOUBLE. They take 85 to 155 ns a row. |
