package io.stowage.optimizer.property;

import io.stowage.model.expr.ColumnOrLiteral;
import io.stowage.model.layout.Scheme;
import java.util.List;

/**
 * The distribution that an operator requires of an input. An operator that only needs equal keys in
 * the same task first picks one concrete scheme from {@link OfferedProperties#clusteredOn}. So two
 * inputs that are planned separately still match each other.
 */
public sealed interface RequiredDistribution {
  RequiredDistribution ANY = new Any();
  RequiredDistribution SINGLE = new Single();
  RequiredDistribution REPLICATED = new Replicated();

  /** Each row in exactly one task, no matter which. */
  record Any() implements RequiredDistribution {}

  record Single() implements RequiredDistribution {}

  record Replicated() implements RequiredDistribution {}

  /**
   * Partitioned by exactly this scheme and these keys, in this order. A join that does not match
   * NULLs allows them to be in any partition.
   */
  record Routed(Scheme scheme, List<ColumnOrLiteral> keys, boolean nullsTogether)
      implements RequiredDistribution {
    public Routed {
      keys = List.copyOf(keys);
    }

    public Routed withKeys(List<ColumnOrLiteral> others) {
      return new Routed(scheme, others, nullsTogether);
    }
  }
}
