package io.stowage.sql.analyzer;

import io.stowage.sql.text.Token;
import io.stowage.sql.typing.Term;
import java.util.Optional;
import java.util.function.Function;

/**
 * The clause in which an expression stands, and what is allowed there.
 *
 * @param name what error messages call the clause
 * @param aggregation collects the aggregates, if they are allowed
 * @param windows collects the window functions, if they are allowed
 * @param series collects a call of generate_series, if that is allowed
 * @param outputs looks up a name in the select list, which is tried if no FROM clause has it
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

  /** The context of the arguments and the window definition of a window function. */
  Clause withinWindow() {
    return new Clause(
        "a window function", aggregation, Optional.empty(), Optional.empty(), outputs);
  }
}
