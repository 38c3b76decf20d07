package io.stowage.model.notation;

import static io.stowage.model.expr.ScalarFunction.AND;
import static io.stowage.model.expr.ScalarFunction.EQUAL;
import static io.stowage.model.expr.ScalarFunction.IS_NULL;
import static io.stowage.model.expr.ScalarFunction.MULTIPLY;
import static io.stowage.model.expr.ScalarFunction.NOT;
import static io.stowage.model.expr.ScalarFunction.OR;
import static io.stowage.model.expr.ScalarFunction.SUBTRACT;
import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.model.expr.Column;
import io.stowage.model.expr.Expr;
import io.stowage.model.expr.FunctionCall;
import io.stowage.model.expr.Literal;
import io.stowage.model.expr.SortKey;
import io.stowage.model.layout.Scheme;
import io.stowage.model.plan.Join;
import io.stowage.model.plan.JoinKind;
import io.stowage.model.plan.LogicalPlan;
import io.stowage.model.plan.LogicalQuery;
import io.stowage.model.plan.Scan;
import io.stowage.model.property.DeliveredProperties;
import io.stowage.model.property.Distribution;
import io.stowage.model.type.DataType;
import io.stowage.model.type.SortDirection;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PlanPrinterTest {
  private static final Column ID = new Column(1, "id", DataType.BIGINT);
  private static final Column NAME = new Column(2, "name", DataType.TEXT);

  @Test
  void writesOnlyTheParenthesesThatMatter() {
    Expr less = FunctionCall.of(SUBTRACT, DataType.BIGINT, ID, Literal.bigint(1));
    Expr product = FunctionCall.of(MULTIPLY, DataType.BIGINT, less, ID);
    Expr named = FunctionCall.predicate(EQUAL, NAME, Literal.text("it's"));
    Expr either =
        FunctionCall.predicate(
            OR, named, FunctionCall.predicate(NOT, FunctionCall.predicate(IS_NULL, ID)));

    assertThat(PlanPrinter.bare().expr(FunctionCall.of(SUBTRACT, DataType.BIGINT, less, less)))
        .isEqualTo("id - 1 - (id - 1)");
    assertThat(
            PlanPrinter.bare()
                .expr(
                    FunctionCall.predicate(
                        AND, either, FunctionCall.predicate(EQUAL, product, ID))))
        .isEqualTo("(name = 'it''s' OR NOT (id IS NULL)) AND (id - 1) * id = id");
  }

  @Test
  void writesProperties() {
    Scheme scheme = Scheme.hash(List.of(DataType.BIGINT), 600);
    List<SortKey> order = List.of(SortKey.ascending(ID), new SortKey(NAME, SortDirection.DESC));
    Distribution padded = new Distribution.Partitioned(scheme, List.of(ID), false);

    assertThat(PlanPrinter.bare().delivered(new DeliveredProperties(padded, order)))
        .isEqualTo("hash(id)/600 nulls-anywhere sorted(id, name DESC)");
  }

  @Test
  void tellsColumnsApartOnlyWhereTheyShareAName() {
    Column second = new Column(3, "id", DataType.BIGINT);
    Column third = new Column(4, "id", DataType.BIGINT);
    LogicalPlan ports = join(scan("ports", second), scan("ports", third));

    assertThat(PlanPrinter.tree(LogicalQuery.of(join(scan("ships", ID, NAME), ports))))
        .isEqualTo(
            """
            Join [ships.id = ports.id#1] -> [ships.id]
              Scan ships [ships.id, name]
              Join [ports.id#1 = ports.id#2] -> [ports.id#1]
                Scan ports [ports.id#1]
                Scan ports [ports.id#2]
            """);
  }

  private static LogicalPlan scan(String table, Column... columns) {
    List<Integer> fields = IntStream.range(0, columns.length).boxed().toList();
    return LogicalPlan.of(new Scan(table, List.of(columns), fields, Literal.TRUE));
  }

  private static LogicalPlan join(LogicalPlan left, LogicalPlan right) {
    Join.Key key = new Join.Key(left.columns().getFirst(), right.columns().getFirst(), false);
    Join join = new Join(JoinKind.INNER, List.of(key), Literal.TRUE, List.of(key.left()));
    return LogicalPlan.of(join, left, right);
  }
}
