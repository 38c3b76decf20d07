package io.stowage.sql.analyzer;

import io.stowage.sql.text.Token;
import io.stowage.sql.typing.Term;
import java.util.Optional;
import java.util.function.Function;

/**
 * The part of a query in which an expression stands, and what that part allows.
 *
 * @param name how an error calls it
 * @param aggregation where aggregates go, if they are allowed
 * @param windows where window functions go, if they are allowed
 * @param series where a call of generate_series goes, if it is allowed
 * @param outputs the select list by name, for names that no FROM has
 */
record Clause(
    String name,
    Optional<Aggregation> aggregation,
    Optional<WindowCalls> windows,
    Optional<SelectedSeries> series,
    Function<Token, Optional<Term>> outputs) {

  /** A clause whose expressions are computed from one row. */
  static Clause plain(String name) {
    return new Clause(
        name, Optional.empty(), Optional.empty(), Optional.empty(), _ -> Optional.empty());
  }

  Clause seeing(Function<Token, Optional<Term>> selectList) {
    return new Clause(name, aggregation, windows, series, selectList);
  }

  /** For what stands in the arguments or the definition of a window function. */
  Clause withinWindow() {
    return new Clause(
        "a window function", aggregation, Optional.empty(), Optional.empty(), outputs);
  }
}
