package io.stowage.model.property;

import io.stowage.model.expr.ColumnOrLiteral;
import io.stowage.model.layout.Scheme;
import java.util.List;

/** How an operator's output rows are spread over tasks. */
public sealed interface Distribution {
  Distribution SCATTERED = new Scattered();
  Distribution SINGLE = new Single();
  Distribution REPLICATED = new Replicated();

  /** Nothing is known. */
  record Scattered() implements Distribution {}

  /** Exactly one task has all the rows. */
  record Single() implements Distribution {}

  /** Every task has all the rows. */
  record Replicated() implements Distribution {}

  /**
   * Each task has the rows that {@code keys} route to one partition of the scheme, or to an
   * interval within one. A key may be a column that a projection has since dropped.
   *
   * <p>An outer join pads NULLs in every partition, so it clears {@code nullsTogether}: a row with
   * NULL in any key may then be anywhere.
   */
  record Partitioned(Scheme scheme, List<ColumnOrLiteral> keys, boolean nullsTogether)
      implements Distribution {
    public Partitioned {
      keys = List.copyOf(keys);
    }
  }
}
