package io.stowage.model.notation;

import io.stowage.model.expr.AggregateCall;
import io.stowage.model.expr.Column;
import io.stowage.model.expr.Frame;
import io.stowage.model.expr.Literal;
import io.stowage.model.expr.Operand;
import io.stowage.model.expr.WindowCall;
import java.util.List;

/** Prints aggregate and window calls as {@code output := function(arguments)}. */
final class CallText {
  private final ExprText exprs;

  CallText(ExprText exprs) {
    this.exprs = exprs;
  }

  String aggregate(AggregateCall call) {
    String argument = call.argument().map(exprs::of).orElse("*");
    return assigned(call.output(), ExprText.lowerCase(call.function()), argument)
        + call.filter().map(filter -> " filter " + exprs.of(filter)).orElse("");
  }

  String window(WindowCall call) {
    return switch (call) {
      case WindowCall.Ranking(Column output, WindowCall.Ranking.Kind kind) ->
          assigned(output, ExprText.lowerCase(kind), "");
      case WindowCall.Tile(Column output, long tiles) ->
          assigned(output, "ntile", Long.toString(tiles));
      case WindowCall.Shift(Column output, Column argument, long offset, Operand fallback) -> {
        Literal distance = Literal.bigint(Math.abs(offset));
        String arguments = exprs.list(List.of(argument, distance, fallback));
        yield assigned(output, offset < 0 ? "lag" : "lead", arguments);
      }
      case WindowCall.Nth(Column output, Column argument, long position, Frame frame) ->
          assigned(output, "nth_value", exprs.of(argument) + ", " + position) + frame(frame);
      case WindowCall.Framed(AggregateCall aggregate, Frame frame) ->
          aggregate(aggregate) + frame(frame);
    };
  }

  private String frame(Frame frame) {
    if (frame.equals(Frame.WHOLE)) {
      return "";
    }
    String start = frame.start().map(exprs::of).orElse("");
    String end = frame.end().map(exprs::of).orElse("");
    return " " + ExprText.lowerCase(frame.unit()) + "(" + start + ".." + end + ")";
  }

  private String assigned(Column output, String function, String arguments) {
    return exprs.of(output) + " := " + function + "(" + arguments + ")";
  }
}
