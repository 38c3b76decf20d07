package io.stowage.optimizer.property;

import io.stowage.model.expr.Operand;
import io.stowage.model.layout.Scheme;
import java.util.List;

/**
 * How an operator asks for its input's rows to be spread. An operator that only needs equal keys
 * together first picks one concrete scheme, from {@link Offers#clusteredOn}: so two inputs that are
 * each planned alone still fit each other.
 */
public sealed interface Wanted {
  Wanted ANY = new Any();
  Wanted SINGLE = new Single();
  Wanted REPLICATED = new Replicated();

  /** Each row in exactly one task, no matter which. */
  record Any() implements Wanted {}

  record Single() implements Wanted {}

  record Replicated() implements Wanted {}

  /** By this scheme, key by key in position. A join that matches no NULLs lets them be anywhere. */
  record Routed(Scheme scheme, List<Operand> keys, boolean nullsTogether) implements Wanted {
    public Routed {
      keys = List.copyOf(keys);
    }

    public Routed withKeys(List<Operand> others) {
      return new Routed(scheme, others, nullsTogether);
    }
  }
}
