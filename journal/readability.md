# Readability

## The problem
The code had a vocabulary of its own. A job passed through classes called `Life`, `Office`, `Docket`, `Site` and `Harvest`, and over sixty
class names were used twice. The comments were rewritten first. Then about 1,500 classes and 700 members were renamed in one step (commit
50208543), with a compiler-based tool. The authors cannot judge the result, so a model that had not seen the code tried it.

## The trial
That model started from the documents, but also searched for an existing aggregate, and read the plan printer to learn its notation.
Times are from a busy machine, and are mostly builds.

| Task | Time | Result |
|---|---|---|
| Say what 50 randomly drawn classes do, from their names alone | 1 minute | 43 right, graded by the same model against the classes' comments |
| Add `bit_and` and `bit_or`, by CONTRIBUTING.md | 12 minutes, with reading | Worked at the first build, also through partial aggregation and over windows |
| Explain the exchanges of a join of three tables on a local cluster, and remove them | 3 minutes | EXPLAIN accounted for the one exchange and for those it skipped. Nothing said how to remove it. |

The query is now [an example in docs/optimizer.md](../docs/optimizer.md#an-exchange-above-a-join). With 400,000 orders, 600,000 payments and 200,000
customers it shuffled 10.2 MB. A second layout of `orders` by customer changed nothing, as predicted. Each of the three remedies listed there brought it to 0 bytes.

## What stood in the way
| Obstacle | Change |
|---|---|
| The steps for an aggregate omitted `AggregateSplitter`, which kept a second list of the functions that ignore duplicates | There is one list, `AggregateFunction.ignoresDuplicates`, and the steps name the class |
| They omitted `RandomWindowCalls`, so a new function would have gone untested over windows. They did not say that `meanings.txt` never runs the accumulator, which tests do, or whether a new cluster version is needed. | The steps say so |
| A new plan test that ended in `----` got that line twice | CONTRIBUTING.md says to leave it out |
| EXPLAIN printed `HeldScan`, from the old vocabulary | It prints `MaterializedScan` |
| Nothing explained `build left`, `/24` on three workers, `@14` on a new table, or "exchange skipped: an exchange below delivers" | docs/optimizer.md has [a table of the notation](../docs/optimizer.md#the-notation-of-plans) |
| Neither README.md nor CONTRIBUTING.md linked to docs/optimizer.md | Both do |
| EXPLAIN proposes no layout for an exchange above a join, and no document said what helps | The example above |
| Five names misled: `SecondLayoutChecks`, `ResultAndWriteChecks`, `StoreFileReader`, `SqlTypeName`, `SharedSubplanRewriter` | They are now `SecondLayoutCoverageVerifier`, `SinkOperatorVerifier`, `LocalFileReader`, `ParsedTypeName` and `SharedSubplanPushdown` |

## A second pass over the names
The aim was 45 of 50. So another model compared every one of the 1,388 top-level classes with its comment, and 146 more were renamed, with their tests.
A third, which had seen none of this, was given a new random 50 and **got 46 right**, again graded by that model against the comments. With samples of
this size, 43 and 46 are not far apart.

## What is left
- The four names that misled in the second sample remain: `CoordinatorApi`, `TableVersionSet`, `StoredFileSet` and `WorkerDirectory`.
- `TwoLevelAggregateSplitter` in `sql` and `AggregateSplitter` in `optimizer` both split aggregates into two levels.
- `EXPLAIN ANALYZE` calls a stage's output `scattered` where it is read, although the stage itself shows a partitioning. The notation table explains this.
- The SQL and layout fuzzers do not generate `bit_and` or `bit_or`.
