package io.stowage.sql.parser;

import io.stowage.model.error.SqlState;
import io.stowage.model.type.DataType;
import io.stowage.model.type.RoundedTimeType;
import io.stowage.sql.lexer.SqlToken;
import io.stowage.sql.syntax.ExpressionSyntax;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;

/** Turns {@code localtime(3)} and {@code make_interval(days => n)} into plain calls. */
final class SpecialCallSyntax {
  private static final List<String> INTERVAL_PARTS =
      List.of("years", "months", "weeks", "days", "hours", "mins", "secs");

  private SpecialCallSyntax() {}

  static ExpressionSyntax sessionValue(SqlToken name, Optional<SqlToken> places) {
    ExpressionSyntax call = ExpressionSyntax.FunctionCall.scalar(name, List.of());
    if (places.isEmpty()) {
      return call;
    }
    DataType.Kind kind =
        switch (name.value()) {
          case "localtime" -> DataType.Kind.TIME;
          case "localtimestamp" -> DataType.Kind.TIMESTAMP;
          case "current_timestamp" -> DataType.Kind.TIMESTAMPTZ;
          default -> throw places.get().syntaxError();
        };
    if (!places.get().value().matches("[0-6]")) {
      throw places.get().syntaxError("a precision from 0 to 6");
    }
    return new ExpressionSyntax.Cast(
        name, call, new RoundedTimeType(kind, Integer.parseInt(places.get().value())));
  }

  static ExpressionSyntax withNames(
      SqlToken function, List<SqlToken> names, List<ExpressionSyntax> values) {
    if (!function.value().equals("make_interval")) {
      throw function.unsupported("a named argument of " + function.value());
    }
    ExpressionSyntax zero =
        new ExpressionSyntax.Constant(function.synthetic(SqlToken.Kind.NUMBER, "0"));
    List<ExpressionSyntax> arguments =
        new ArrayList<>(Collections.nCopies(INTERVAL_PARTS.size(), zero));
    List<String> given = names.stream().map(SqlToken::value).toList();
    for (int i = 0; i < names.size(); i++) {
      if (!INTERVAL_PARTS.contains(given.get(i)) || given.indexOf(given.get(i)) < i) {
        throw names
            .get(i)
            .error(
                SqlState.UNDEFINED_FUNCTION,
                "make_interval takes each of %s once".formatted(INTERVAL_PARTS));
      }
      arguments.set(INTERVAL_PARTS.indexOf(given.get(i)), values.get(i));
    }
    return ExpressionSyntax.FunctionCall.scalar(function, List.copyOf(arguments));
  }
}
