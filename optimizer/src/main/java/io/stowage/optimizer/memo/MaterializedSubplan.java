package io.stowage.optimizer.memo;

import io.stowage.model.expr.Column;
import io.stowage.model.plan.MaterializedScan;
import io.stowage.model.plan.PartialAggregate;
import io.stowage.model.plan.PhysicalPlan;
import io.stowage.model.property.Distribution;
import io.stowage.optimizer.estimate.OutputEstimate;
import io.stowage.optimizer.fact.ColumnSet;
import io.stowage.optimizer.fact.LogicalFacts;
import io.stowage.optimizer.property.OfferedPartitioning;
import io.stowage.optimizer.property.OfferedProperties;
import io.stowage.optimizer.property.PropertyMatcher;
import io.stowage.optimizer.property.RequiredProperties;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;

/** What the search knows about a subplan that is computed once and materialized. */
public sealed interface MaterializedSubplan {
  /** The subplan itself. */
  MemoGroup group();

  /** In the order that a {@link MaterializedScan}'s positions refer to. */
  List<Column> columns();

  /**
   * A subplan that has no physical plan yet. Each reader may ask for any properties that it offers.
   */
  record Undecided(MemoGroup group, List<Column> columns) implements MaterializedSubplan {}

  /**
   * A subplan whose physical plan is fixed.
   *
   * @param estimate the measured size, if the plan has run
   */
  record Planned(MemoGroup group, PhysicalPlan plan, OutputEstimate estimate)
      implements MaterializedSubplan {
    @Override
    public List<Column> columns() {
      return plan.columns();
    }

    /**
     * A partial aggregate's rows differ from those of its input, so the input's facts do not hold
     * for them.
     */
    @Override
    public LogicalFacts facts() {
      return plan.operator() instanceof PartialAggregate
          ? LogicalFacts.none(columns())
          : group.facts();
    }

    /** Offers exactly what the plan delivers. */
    @Override
    public OfferedProperties offers() {
      List<OfferedPartitioning> routings =
          plan.distribution() instanceof Distribution.Partitioned partitioned
              ? List.of(
                  new OfferedPartitioning(
                      partitioned.scheme(), partitioned.keys(), true, estimate.bytes()))
              : List.of();
      return new OfferedProperties(
          routings,
          List.of(plan.delivered().order()),
          plan.distribution() instanceof Distribution.Single,
          false);
    }
  }

  default LogicalFacts facts() {
    return group().facts();
  }

  default PropertyMatcher matcher() {
    return new PropertyMatcher(facts(), ColumnSet.of(columns()));
  }

  default OutputEstimate estimate() {
    return group().estimate();
  }

  default OfferedProperties offers() {
    OfferedProperties offers = group().offers();
    return new OfferedProperties(offers.routings(), offers.orders(), offers.single(), false);
  }

  /** The column under which a scan returns the values of one of this output's, if it does. */
  default Optional<Column> readAs(Column source, MaterializedScan scan) {
    List<Column> sources = scan.positions().stream().map(columns()::get).toList();
    return facts()
        .equivalent(source, ColumnSet.of(sources))
        .map(read -> scan.columns().get(sources.indexOf(read)));
  }

  /** A reader's requirement, in this output's own columns. */
  default RequiredProperties askedBy(MaterializedScan scan, RequiredProperties required) {
    List<Column> sources = columns();
    UnaryOperator<Column> source =
        column -> sources.get(scan.positions().get(scan.columns().indexOf(column)));
    return required.renamed(source);
  }
}
