# Choosing among the readings of a CSV file

The refusals of doubtful columns and of totals by their sums [were later given up](csv-one-reading-or-text.md).

**Problem.** The first heuristic that fitted won. Eleven reproductions showed values changed, rows lost and sums doubled, most of them on files of five lines.

**Decision.** An option is obeyed. Evidence only rules readings out. If two remain, the text is kept or the file is refused. A file that nothing tells from a clean one is read as one.

**Cost.** A query of all four columns of 100 MB, on two cores of a busy machine, went from 0.43 s to 0.70 s (the best of 12). That is the price of testing every cell and adding up every number.

## Totals
| Option | Why not, or why |
|---|---|
| More words for "total" | Each language and spreadsheet has its own. |
| Refuse every labelled row that equals the sums above it | It refuses `a,1 / b,2 / c,3`. Of tables with one column of digits from 1 to 9, 4.9% (36 of 729) have such a third row, and 1.3% (84 of 6,561) such a fourth. |
| Exact sums, and two signs that they are no accident | Chosen. It misses a total of two small numbers under an unknown word, and one of rounded figures unless it is last. |

A worker that reads a part of a file lacks the sums. Before, it refused a last row that was at least the sum of its last two batches. With any label allowed, that would
refuse files that are sorted by a skewed column. Now such a row only has the job planned again with whole files, where the sums are exact.

## Decimal marks
Deleting the default of a decimal point would refuse a clean file with tabs and `1.250`. So the default became `PRESUMED_POINT`, which reads that value as it is
written and refuses `1,250`. Other columns can take the presumption away, but never choose a reading.

## Padded text
`Leeds ` keeps its space. Trimming would change values that a program wrote on purpose, and refusing would refuse every clean file in which a comment ends with a space.
`import` remarks on such spaces, and `trim` drops them.
