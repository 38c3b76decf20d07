package io.stowage.model.layout;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.model.expr.Expr;
import io.stowage.model.expr.FunctionCall;
import io.stowage.model.expr.Literal;
import io.stowage.model.expr.ScalarFunction;
import io.stowage.model.type.DataType;
import org.junit.jupiter.api.Test;

class FunctionHistoryTest {
  private static final Expr DOC = Subpartitioning.placeholder(1, DataType.TEXT);

  /** Version 4 stored an empty path as no step at all. */
  @Test
  void theTextOfAWholeJsonHasChangedButNotThatOfAField() {
    Expr field = call(ScalarFunction.JSON_FIELD, DOC, Literal.text("key"));
    assertThat(FunctionHistory.hasChanged(textOf(DOC))).isTrue();
    assertThat(FunctionHistory.hasChanged(textOf(call(ScalarFunction.JSON_CHECK, DOC)))).isTrue();
    assertThat(FunctionHistory.hasChanged(textOf(field))).isFalse();
  }

  private static Expr textOf(Expr json) {
    return call(ScalarFunction.JSON_TEXT, json);
  }

  private static Expr call(ScalarFunction function, Expr... arguments) {
    return FunctionCall.of(function, DataType.TEXT, arguments);
  }
}
