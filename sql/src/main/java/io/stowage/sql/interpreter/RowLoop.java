package io.stowage.sql.interpreter;

import java.util.List;

/** A loop that sets some {@link RowVariable}s to each combination of rows in turn. */
interface RowLoop {
  /** The one row of a query without FROM. */
  RowLoop ONCE = Runnable::run;

  void forEach(Runnable body);

  default RowLoop filter(List<InterpretedExpression> conditions) {
    return body ->
        forEach(
            () -> {
              for (InterpretedExpression condition : conditions) {
                if (!condition.isTrue()) {
                  return;
                }
              }
              body.run();
            });
  }
}
