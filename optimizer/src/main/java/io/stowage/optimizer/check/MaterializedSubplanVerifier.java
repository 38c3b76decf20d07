package io.stowage.optimizer.check;

import static java.util.stream.Collectors.toSet;

import io.stowage.model.expr.Column;
import io.stowage.model.expr.ColumnOrLiteral;
import io.stowage.model.expr.SortKey;
import io.stowage.model.layout.Scheme;
import io.stowage.model.plan.JobPlan;
import io.stowage.model.plan.MaterializedScan;
import io.stowage.model.property.DeliveredProperties;
import io.stowage.model.property.Distribution;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * Remembers the materialized subplans that have been checked, and derives what a scan of one
 * delivers.
 */
final class MaterializedSubplanVerifier {
  private final SummaryLimits limits;
  private final Map<Integer, VerifiedOperatorProperties> outputs = new HashMap<>();
  private final Map<Integer, Integer> readers = new HashMap<>();

  /**
   * Limits on the facts that are kept. Each reader gets its own copy of the facts, so their number
   * could double with every materialized subplan.
   *
   * @param mostFactsKeptWhole more facts than this are replaced by a summary, which may lose some
   * @param mostColumnsExplained a summary of at most this many columns records what determines each
   *     of them
   */
  record SummaryLimits(int mostFactsKeptWhole, int mostColumnsExplained) {}

  MaterializedSubplanVerifier(JobPlan plan, SummaryLimits limits) {
    this.limits = limits;
    if (!plan.materialized().isEmpty()) {
      // A window and its summary have the very same scan, and so are one reader. Scans without
      // columns are equal even if they are independent, as in a self-join.
      Set<MaterializedScan> seen = new HashSet<>();
      plan.nodes()
          .map(node -> node.operator())
          .filter(MaterializedScan.class::isInstance)
          .map(MaterializedScan.class::cast)
          .filter(scan -> scan.columns().isEmpty() || seen.add(scan))
          .forEach(scan -> readers.merge(scan.outputId(), 1, Integer::sum));
    }
  }

  void add(int id, VerifiedOperatorProperties rows) {
    PlanRejection.require(!rows.isReplicated(), "materialized plan $" + id + " is replicated");
    boolean multiplies =
        readers.getOrDefault(id, 0) > 1 && rows.facts().size() > limits.mostFactsKeptWhole();
    outputs.put(
        id,
        multiplies
            ? rows.knowing(rows.facts().about(ofInterest(rows), limits.mostColumnsExplained()))
            : rows);
  }

  /** The layout may be stated on a column that is not returned, but equals one that is. */
  private static List<Column> ofInterest(VerifiedOperatorProperties rows) {
    List<ColumnOrLiteral> keys =
        rows.distribution() instanceof Distribution.Partitioned partitioned
            ? partitioned.keys()
            : List.of();
    return Stream.of(
            rows.columns().stream(),
            keys.stream().filter(Column.class::isInstance).map(Column.class::cast),
            rows.order().stream().map(SortKey::column))
        .flatMap(columns -> columns)
        .distinct()
        .toList();
  }

  VerifiedOperatorProperties read(MaterializedScan scan, DeliveredProperties claim) {
    VerifiedOperatorProperties materialized = outputs.get(scan.outputId());
    if (materialized == null) {
      throw new PlanRejection("it reads a plan that does not come before it");
    }
    VerifiedOperatorProperties rows = renamed(materialized, scan);
    rows.requireSortable(claim.order());
    // A reader with finer partitions filters the materialized rows by their keys, so it must read
    // them.
    if (rows.distribution() instanceof Distribution.Partitioned coarse
        && claim.distribution()
            instanceof Distribution.Partitioned(Scheme fine, List<ColumnOrLiteral> keys, _)
        && !fine.equals(coarse.scheme())
        && fine.refines(coarse.scheme())
        && rows.routesEveryRow(coarse)) {
      rows.requireReadable(keys);
      return rows.delivering(new Distribution.Partitioned(fine, coarse.keys(), true), rows.order());
    }
    return rows;
  }

  /**
   * Renames the output's columns for one reader. Two readers see independent rows, as in a
   * self-join, so they must not share even the columns that they do not read.
   */
  private VerifiedOperatorProperties renamed(
      VerifiedOperatorProperties materialized, MaterializedScan scan) {
    FactVariableRegistry variables = materialized.facts().variables();
    Map<Column, Column> names = new HashMap<>();
    for (int i = 0; i < scan.columns().size(); i++) {
      int position = scan.positions().get(i);
      Column column = scan.columns().get(i);
      PlanRejection.require(
          position < materialized.columns().size()
              && materialized.columns().get(position).type().equals(column.type())
              && names.put(materialized.columns().get(position), column) == null,
          "its columns are not those of the materialized plan");
    }
    boolean alone = readers.getOrDefault(scan.outputId(), 0) == 1;
    UnaryOperator<Column> naming =
        column ->
            names.computeIfAbsent(
                column, _ -> alone ? column : variables.unnamed(column.name(), column.type()));
    Map<Integer, Integer> imagined = new HashMap<>();
    VerifiedFacts facts =
        materialized
            .facts()
            .renumbered(
                variable ->
                    variables
                        .operand(variable)
                        .map(
                            operand ->
                                variables.of(
                                    operand instanceof Column column
                                        ? naming.apply(column)
                                        : operand))
                        .orElseGet(
                            () -> imagined.computeIfAbsent(variable, _ -> variables.synthetic())));
    Set<Column> blanked = materialized.blanked().stream().map(naming).collect(toSet());
    return new VerifiedOperatorProperties(
        scan.columns(),
        blanked,
        facts,
        ExchangeAndUnionVerifier.renamed(materialized.delivered(), naming));
  }
}
