package io.stowage.storage.read;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.model.expr.Column;
import io.stowage.model.expr.Expr;
import io.stowage.model.expr.FunctionCall;
import io.stowage.model.expr.Literal;
import io.stowage.model.expr.ScalarFunction;
import io.stowage.model.type.DataType;
import io.stowage.model.type.Value;
import io.stowage.storage.format.MinMaxStatistics;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

class MinMaxPredicateResultTest {
  private static final Column FLAG = new Column(1, "flag", DataType.BOOLEAN);
  private static final Literal NULL = Literal.nullOf(DataType.BOOLEAN);

  /** The column is unknown, so the row may have any of the three values in it. */
  @Test
  void aLongOrOrAndAllowsEveryResultThatARowCanHave() {
    Random random = new Random(1);
    for (int round = 0; round < 2000; round++) {
      boolean isOr = random.nextBoolean();
      Literal decisive = isOr ? Literal.TRUE : Literal.FALSE;
      Literal neutral = isOr ? Literal.FALSE : Literal.TRUE;
      List<Expr> parts = new ArrayList<>(Collections.nCopies(70, neutral));
      for (Expr other : List.of(decisive, NULL, FLAG)) {
        if (random.nextBoolean()) {
          parts.set(random.nextInt(parts.size()), other);
        }
      }
      MinMaxPredicateResult result =
          MinMaxPredicateResult.of(
              new FunctionCall(
                  isOr ? ScalarFunction.OR : ScalarFunction.AND, parts, DataType.BOOLEAN),
              _ -> MinMaxStatistics.unknown(1, 1));

      for (Literal flag : List.of(Literal.TRUE, Literal.FALSE, NULL)) {
        Predicate<Literal> has =
            value -> parts.contains(value) || (parts.contains(FLAG) && flag.equals(value));
        Value actual = (has.test(decisive) ? decisive : has.test(NULL) ? NULL : neutral).value();
        assertThat(
                actual.equals(Value.NULL)
                    ? result.mayBeNull()
                    : actual.equals(Value.TRUE) ? result.mayBeTrue() : result.mayBeFalse())
            .as("%s with %s", parts, flag)
            .isTrue();
      }
    }
  }

  @Test
  void aLongOrIsNotReadToItsEndOnceItMayBeTrue() {
    AtomicInteger read = new AtomicInteger();
    MinMaxPredicateResult.of(
        new FunctionCall(
            ScalarFunction.OR, Collections.<Expr>nCopies(5000, FLAG), DataType.BOOLEAN),
        _ -> {
          read.incrementAndGet();
          return MinMaxStatistics.unknown(1, 1);
        });

    assertThat(read.get()).isLessThan(100);
  }
}
