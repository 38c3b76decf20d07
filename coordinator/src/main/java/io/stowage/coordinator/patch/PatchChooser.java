package io.stowage.coordinator.patch;

import io.stowage.model.expr.Column;
import io.stowage.model.plan.LogicalQuery;
import io.stowage.model.plan.LogicalWrite;
import io.stowage.model.plan.Scan;
import io.stowage.model.table.Table;
import io.stowage.model.table.TableLookup;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/** Decides whether an output is patched, and by which key. */
public final class PatchChooser {
  /** With fewer input rows, a patch's further stages cost more than it can save. */
  private static final long FEWEST_INPUT_ROWS = 100_000;

  /** Changed rows are read twice, and all their keys' rows once more. */
  private static final double MOST_CHANGED_ROWS = 0.25;

  /**
   * Of the keys, if each changed row had another. Rows come in groups, so it is mostly far fewer.
   */
  private static final double MOST_CHANGED_KEYS = 1;

  private final RecurringQuery query;
  private final Table output;
  private final TableLookup tables;
  private final boolean ignoresCost;
  private final double inputRows;

  /**
   * The output must have a recipe of this query. Throws {@link FullRunNeeded} if the job is small.
   */
  public PatchChooser(RecurringQuery query, Table output, TableLookup tables, boolean ignoresCost) {
    this.query = query;
    this.output = output;
    this.tables = tables;
    this.ignoresCost = ignoresCost;
    this.inputRows =
        query.scans().stream()
            .mapToDouble(
                scan ->
                    ScanChange.rowsWithin(DateBound.allOf(scan), scan, tables.get(scan.table())))
            .sum();
    FullRunNeeded.unless(
        ignoresCost || inputRows >= FEWEST_INPUT_ROWS, "it is too small to gain from a patch");
  }

  /**
   * Empty if the output is right as it is. Throws {@link FullRunNeeded} if there is no good patch.
   *
   * @param optimized gives the logical plan that a full run would have
   */
  public Optional<Patch> choose(
      Map<String, ChangedRows> changed, Supplier<LogicalQuery> optimized) {
    List<ScanChange> changes =
        ScanChange.since(output.recipe().orElseThrow(), query, tables, changed);
    if (changes.isEmpty()) {
      return Optional.empty();
    }
    FullRunNeeded.unless(output.statistics().rows() > 0, "it has no rows to keep");
    FullRunNeeded.unless(
        !((LogicalWrite) query.query().root().operator()).globallyOrdered(),
        "a patch would lose the order of its rows");
    List<PatchKey> keys =
        PatchKey.candidates(
            query.query(),
            output,
            tables,
            changes.stream().map(ScanChange::scan).collect(Collectors.toSet()));
    FullRunNeeded.unless(
        !keys.isEmpty(),
        "neither its partition key nor a day leads to all the inputs that have changed");

    FullRunNeeded.unless(
        ignoresCost
            || changes.stream().mapToDouble(ScanChange::estimatedRows).sum()
                <= MOST_CHANGED_ROWS * inputRows,
        "too much of its input has changed or been compacted");
    PatchKey key =
        keys.stream()
            .filter(
                each ->
                    ignoresCost || each.isDay() || changedShare(each, changes) < MOST_CHANGED_KEYS)
            .findFirst()
            .orElseThrow(() -> new FullRunNeeded("most of its keys are likely to have changed"));
    LogicalQuery plan = optimized.get();
    // Here it need only limit the rows to some keys, whichever inputs have changed.
    PatchKey inPlan =
        key.tracedIn(plan, output, tables, Set.of()).orElseThrow(FullRunNeeded::overByteBound);
    return Optional.of(
        new Patch(
            new Patch.KeyedQuery(query.query(), key),
            new Patch.KeyedQuery(plan, inPlan),
            output,
            changes));
  }

  private double changedShare(PatchKey key, List<ScanChange> changes) {
    return changes.stream()
        .mapToDouble(
            change -> {
              Scan scan = change.scan();
              int field = ScanChange.fieldOf(scan, (Column) key.in(scan));
              return change.estimatedRows()
                  / (double)
                      Math.max(1, tables.get(scan.table()).statistics().ofField(field).distinct());
            })
        .max()
        .orElse(0);
  }
}
