package io.stowage.sql.analyzer;

import io.stowage.sql.lexer.SqlToken;
import io.stowage.sql.typing.BoundExpression;
import java.util.Optional;
import java.util.function.Function;

/**
 * The clause in which an expression stands, and what is allowed there.
 *
 * @param name what error messages call the clause
 * @param aggregation collects the aggregates, if they are allowed
 * @param windows collects the window functions, if they are allowed
 * @param rowFunctions collects the functions that return rows, if they are allowed
 * @param outputs looks up a name in the select list, which is tried if no FROM clause has it
 */
record ClauseContext(
    String name,
    Optional<AggregationAnalyzer> aggregation,
    Optional<WindowFunctionAnalyzer> windows,
    Optional<SelectListRowFunctions> rowFunctions,
    Function<SqlToken, Optional<BoundExpression>> outputs) {

  /** A clause whose expressions are computed from one row. */
  static ClauseContext plain(String name) {
    return new ClauseContext(
        name, Optional.empty(), Optional.empty(), Optional.empty(), _ -> Optional.empty());
  }

  ClauseContext allowing(SelectListRowFunctions functions) {
    return new ClauseContext(name, aggregation, windows, Optional.of(functions), outputs);
  }

  ClauseContext withSelectList(Function<SqlToken, Optional<BoundExpression>> selectList) {
    return new ClauseContext(name, aggregation, windows, rowFunctions, selectList);
  }

  /**
   * The context of what CASE and COALESCE choose from. A function of rows would multiply every row.
   */
  ClauseContext withinChoice() {
    return new ClauseContext(name, aggregation, windows, Optional.empty(), outputs);
  }

  /** The context of the arguments and the window definition of a window function. */
  ClauseContext withinWindow() {
    return new ClauseContext(
        "a window function", aggregation, Optional.empty(), Optional.empty(), outputs);
  }
}
