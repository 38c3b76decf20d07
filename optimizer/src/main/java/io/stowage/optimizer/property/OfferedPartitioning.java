package io.stowage.optimizer.property;

import io.stowage.model.expr.Column;
import io.stowage.model.expr.ColumnOrLiteral;
import io.stowage.model.layout.Routing;
import io.stowage.model.layout.Scheme;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * A partitioning that a result can deliver without an exchange on top.
 *
 * @param stored whether it comes from a table's layout. If not, it comes from an exchange further
 *     down, which could equally well partition by a subset of these keys.
 * @param bytes how much data would stay in place if it were used; offers are ranked by this
 */
public record OfferedPartitioning(
    Scheme scheme, List<ColumnOrLiteral> keys, boolean stored, double bytes) {
  public OfferedPartitioning {
    keys = List.copyOf(keys);
  }

  public OfferedPartitioning withKeys(List<ColumnOrLiteral> others) {
    return new OfferedPartitioning(scheme, others, stored, bytes);
  }

  /** This offer restricted to the keys that pass the test, if that is possible. */
  public Optional<OfferedPartitioning> narrowedTo(Predicate<ColumnOrLiteral> allowed) {
    List<ColumnOrLiteral> kept = keys.stream().filter(allowed).toList();
    if (kept.size() == keys.size()) {
      return Optional.of(this);
    }
    if (stored || kept.stream().noneMatch(Column.class::isInstance)) {
      return Optional.empty();
    }
    Routing routing = Routing.hash(kept.stream().map(ColumnOrLiteral::type).toList());
    return Optional.of(
        new OfferedPartitioning(
            Scheme.of(routing, scheme.bounds()).in(scheme.group()), kept, false, bytes));
  }

  public RequiredDistribution.Routed asRequirement(boolean nullsTogether) {
    return new RequiredDistribution.Routed(scheme, keys, nullsTogether);
  }
}
