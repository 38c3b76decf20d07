# Idioms that were quadratic

## The problem
Eight ordinary ways to write a job cost 14 to over 200 times as much as the same job in other words. [The optimizer's page](../docs/optimizer.md#idioms-that-would-be-quadratic) lists what became of them.

## Choices
- **Lists and CASEs are looked up by the evaluator**, and not rewritten as joins. So they work in any clause, and the plan and its bytes stay as they were. A row with a NULL takes the old path wherever NULL and FALSE differ.
- **A pivot groups only by the constants that it asks for.** Grouping by the column itself would make a group for each row if the column were nearly unique.
- **A prefix is an interval**, from itself up to itself followed by U+10FFFF. That character is replaced on both sides first, or the upper bound would be wrong for texts that contain it.
- **A search that has run out of time** takes the alternative with the least lower bound, which leaves out sorts. So a job of 120 lookups sorted at each. It now prefers alternatives that ask for no order that an input lacks.

## Not built
`UPDATE ... FROM` could keep one source row for each key before it joins. That is a loss for a large source with unique keys and a small target, and the binder knows no sizes.
Plain aggregates beside many distinct counts still widen every copy of a row.
