package io.stowage.optimizer.memo;

import io.stowage.model.expr.Column;
import io.stowage.model.plan.HeldScan;
import io.stowage.model.plan.PartialAggregate;
import io.stowage.model.plan.PhysicalPlan;
import io.stowage.model.property.Distribution;
import io.stowage.optimizer.estimate.Estimate;
import io.stowage.optimizer.fact.ColumnSet;
import io.stowage.optimizer.fact.Facts;
import io.stowage.optimizer.property.Matcher;
import io.stowage.optimizer.property.Offer;
import io.stowage.optimizer.property.Offers;
import io.stowage.optimizer.property.Required;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;

/** What the search knows about a subplan that is computed once and materialized. */
public sealed interface Held {
  /** The subplan itself. */
  Group group();

  /** In the order that a {@link HeldScan}'s positions refer to. */
  List<Column> columns();

  /**
   * A subplan that has no physical plan yet. Each reader may ask for any properties that it offers.
   */
  record Undecided(Group group, List<Column> columns) implements Held {}

  /**
   * A subplan whose physical plan is fixed.
   *
   * @param estimate the measured size, if the plan has run
   */
  record Planned(Group group, PhysicalPlan plan, Estimate estimate) implements Held {
    @Override
    public List<Column> columns() {
      return plan.columns();
    }

    /**
     * A partial aggregate's rows differ from those of its input, so the input's facts do not hold
     * for them.
     */
    @Override
    public Facts facts() {
      return plan.operator() instanceof PartialAggregate ? Facts.none(columns()) : group.facts();
    }

    /** Offers exactly what the plan delivers. */
    @Override
    public Offers offers() {
      List<Offer> routings =
          plan.distribution() instanceof Distribution.Partitioned partitioned
              ? List.of(new Offer(partitioned.scheme(), partitioned.keys(), true, estimate.bytes()))
              : List.of();
      return new Offers(
          routings,
          List.of(plan.delivered().order()),
          plan.distribution() instanceof Distribution.Single,
          false);
    }
  }

  default Facts facts() {
    return group().facts();
  }

  default Matcher matcher() {
    return new Matcher(facts(), ColumnSet.of(columns()));
  }

  default Estimate estimate() {
    return group().estimate();
  }

  default Offers offers() {
    Offers offers = group().offers();
    return new Offers(offers.routings(), offers.orders(), offers.single(), false);
  }

  /** The column under which a scan returns the values of one of this output's, if it does. */
  default Optional<Column> readAs(Column source, HeldScan scan) {
    List<Column> sources = scan.positions().stream().map(columns()::get).toList();
    return facts()
        .equivalent(source, ColumnSet.of(sources))
        .map(read -> scan.columns().get(sources.indexOf(read)));
  }

  /** A reader's requirement, in this output's own columns. */
  default Required askedBy(HeldScan scan, Required required) {
    List<Column> sources = columns();
    UnaryOperator<Column> source =
        column -> sources.get(scan.positions().get(scan.columns().indexOf(column)));
    return required.renamed(source);
  }
}
