# Idioms that were quadratic

## The problem
Eight ordinary ways to write a job cost 14 to over 200 times as much as the same job in other words. [The optimizer's page](../docs/optimizer.md#idioms-that-would-be-quadratic) lists what became of them.

## Choices
- **Lists and CASEs are looked up by the evaluator**, and not rewritten as joins. So they work in any clause, and the plan and its bytes stay as they were. A row with a NULL takes the old path wherever NULL and FALSE differ.
- **A pivot groups only by the constants that it asks for.** Grouping by the column itself would make a group for each row if the column were nearly unique.
- **A prefix is an interval**, from itself up to itself followed by U+10FFFF. That character is replaced on both sides first, or the upper bound would be wrong for texts that contain it.
- **A search that has run out of time** takes the alternative with the least lower bound, which leaves out sorts. So a job of 120 lookups sorted at each. It now prefers alternatives that ask for no order that an input lacks.
- **`UPDATE ... FROM` keeps one source row for each key** before it joins. That is a loss for a large source with unique keys and a small target, and the binder knows no sizes.
  So the optimizer does it, and only if the tables' statistics show keys that repeat on both sides. A fold could not do it, since the values that are set must all come from one row.
  A transformation could, but the guard would often have refused its further window.
- **A pivot with FILTER** was meant to be served from the start, and was not: the binder had put the condition into a column before the rule saw it. Its test mixed both forms, and the CASEs alone were enough to pass.
- **A list of 5,000 pairs** was looked up for each row, and still took 1,200 ms against 30 for a join. Each page's least and greatest values were compared with every pair.
  That now stops after 32 parts of an OR, once one may be true, which left 260 to 340 ms on eight workers.

## Not built
Plain aggregates beside many distinct counts still widen every copy of a row.
