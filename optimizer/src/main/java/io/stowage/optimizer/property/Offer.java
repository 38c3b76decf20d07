package io.stowage.optimizer.property;

import io.stowage.model.expr.Column;
import io.stowage.model.expr.Operand;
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
public record Offer(Scheme scheme, List<Operand> keys, boolean stored, double bytes) {
  public Offer {
    keys = List.copyOf(keys);
  }

  public Offer withKeys(List<Operand> others) {
    return new Offer(scheme, others, stored, bytes);
  }

  /** This offer restricted to the keys that pass the test, if that is possible. */
  public Optional<Offer> narrowedTo(Predicate<Operand> allowed) {
    List<Operand> kept = keys.stream().filter(allowed).toList();
    if (kept.size() == keys.size()) {
      return Optional.of(this);
    }
    if (stored || kept.stream().noneMatch(Column.class::isInstance)) {
      return Optional.empty();
    }
    Routing routing = Routing.hash(kept.stream().map(Operand::type).toList());
    return Optional.of(new Offer(Scheme.of(routing, scheme.bounds()), kept, false, bytes));
  }

  public Wanted.Routed wanted(boolean nullsTogether) {
    return new Wanted.Routed(scheme, keys, nullsTogether);
  }
}
