package io.stowage.optimizer.property;

import io.stowage.model.expr.Operand;
import io.stowage.model.layout.Scheme;
import java.util.List;

/**
 * The distribution that an operator requires of an input. An operator that only needs equal keys in
 * the same task first picks one concrete scheme from {@link Offers#clusteredOn}. So two inputs that
 * are planned separately still match each other.
 */
public sealed interface Wanted {
  Wanted ANY = new Any();
  Wanted SINGLE = new Single();
  Wanted REPLICATED = new Replicated();

  /** Each row in exactly one task, no matter which. */
  record Any() implements Wanted {}

  record Single() implements Wanted {}

  record Replicated() implements Wanted {}

  /**
   * Partitioned by exactly this scheme and these keys, in this order. A join that does not match
   * NULLs allows them to be in any partition.
   */
  record Routed(Scheme scheme, List<Operand> keys, boolean nullsTogether) implements Wanted {
    public Routed {
      keys = List.copyOf(keys);
    }

    public Routed withKeys(List<Operand> others) {
      return new Routed(scheme, others, nullsTogether);
    }
  }
}
