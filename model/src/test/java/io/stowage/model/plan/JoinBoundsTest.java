package io.stowage.model.plan;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.model.expr.Column;
import io.stowage.model.expr.Expr;
import io.stowage.model.expr.FunctionCall;
import io.stowage.model.expr.Literal;
import io.stowage.model.expr.ScalarFunction;
import io.stowage.model.type.DataType;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class JoinBoundsTest {
  private static final Column INNER = new Column(1, "inner", DataType.BIGINT);
  private static final Column OUTER = new Column(2, "outer", DataType.BIGINT);
  private static final Column GUARD = new Column(3, "guard", DataType.BOOLEAN);

  /** A guard may be a list of many thousands of constants. */
  @Test
  void aGuardIsNotWalkedForEachBranchOfAnOr() {
    assertThat(walksOfGuard(8)).isEqualTo(walksOfGuard(2));
  }

  private static int walksOfGuard(int branches) {
    List<Expr> either = IntStream.range(0, branches).mapToObj(JoinBoundsTest::equality).toList();
    Expr condition =
        Expr.and(List.of(GUARD, new FunctionCall(ScalarFunction.OR, either, DataType.BOOLEAN)));
    AtomicInteger walks = new AtomicInteger();
    JoinBounds bounds =
        JoinBounds.of(
                condition,
                column -> {
                  walks.addAndGet(column.equals(GUARD) ? 1 : 0);
                  return column.equals(INNER);
                })
            .orElseThrow();
    assertThat(bounds.branches())
        .hasSize(branches)
        .allMatch(
            branch -> branch.getFirst().comparison().outer().columns().anyMatch(GUARD::equals));
    return walks.get();
  }

  private static Expr equality(int offset) {
    return FunctionCall.predicate(
        ScalarFunction.EQUAL,
        INNER,
        FunctionCall.of(ScalarFunction.ADD, DataType.BIGINT, OUTER, Literal.bigint(offset)));
  }
}
