package io.stowage.model.notation;

import io.stowage.model.expr.AggregateCall;
import io.stowage.model.expr.Column;
import io.stowage.model.expr.ColumnOrLiteral;
import io.stowage.model.expr.Literal;
import io.stowage.model.expr.WindowCall;
import io.stowage.model.expr.WindowFrame;
import java.util.List;

/** Prints aggregate and window calls as {@code output := function(arguments)}. */
final class AggregateCallPrinter {
  private static final String IGNORE_NULLS = " IGNORE NULLS";

  private final ExpressionPrinter exprs;

  AggregateCallPrinter(ExpressionPrinter exprs) {
    this.exprs = exprs;
  }

  String aggregate(AggregateCall call) {
    String argument = call.argument().map(exprs::of).orElse("*");
    return assigned(call.output(), ExpressionPrinter.lowerCase(call.function()), argument)
        + call.filter().map(filter -> " filter " + exprs.of(filter)).orElse("");
  }

  String window(WindowCall call) {
    return switch (call) {
      case WindowCall.Ranking(Column output, WindowCall.Ranking.Kind kind) ->
          assigned(output, ExpressionPrinter.lowerCase(kind), "");
      case WindowCall.Ntile(Column output, long tiles) ->
          assigned(output, "ntile", Long.toString(tiles));
      case WindowCall.LeadOrLag(
              Column output,
              Column argument,
              long offset,
              ColumnOrLiteral fallback,
              boolean ignoresNulls) -> {
        Literal distance = Literal.bigint(Math.abs(offset));
        String arguments = exprs.list(List.of(argument, distance, fallback));
        yield assigned(
            output, offset < 0 ? "lag" : "lead", arguments + (ignoresNulls ? IGNORE_NULLS : ""));
      }
      case WindowCall.NthValue(
              Column output,
              Column argument,
              long position,
              WindowFrame frame,
              boolean ignoresNulls) ->
          assigned(
                  output,
                  "nth_value",
                  exprs.of(argument) + ", " + position + (ignoresNulls ? IGNORE_NULLS : ""))
              + frame(frame);
      case WindowCall.FramedAggregate(AggregateCall aggregate, WindowFrame frame) ->
          aggregate(aggregate) + frame(frame);
    };
  }

  private String frame(WindowFrame frame) {
    if (frame.equals(WindowFrame.WHOLE)) {
      return "";
    }
    String start = frame.start().map(exprs::of).orElse("");
    String end = frame.end().map(exprs::of).orElse("");
    String days =
        frame
            .days()
            .map(it -> ", days %d..%d in %s".formatted(it.inStart(), it.inEnd(), it.zone()))
            .orElse("");
    return " " + ExpressionPrinter.lowerCase(frame.unit()) + "(" + start + ".." + end + days + ")";
  }

  private String assigned(Column output, String function, String arguments) {
    return exprs.of(output) + " := " + function + "(" + arguments + ")";
  }
}
