package io.stowage.columns.expression;

import static io.stowage.model.expr.ScalarFunction.CAST;
import static io.stowage.model.expr.ScalarFunction.UPPER;
import static io.stowage.model.type.DataType.INTEGER;
import static io.stowage.model.type.DataType.TEXT;
import static io.stowage.model.type.DataType.decimal;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stowage.columns.vector.Batch;
import io.stowage.columns.vector.TextVector;
import io.stowage.columns.vector.Vector;
import io.stowage.model.error.StowageException;
import io.stowage.model.expr.Column;
import io.stowage.model.expr.Expr;
import io.stowage.model.expr.FunctionCall;
import io.stowage.model.expr.Literal;
import io.stowage.model.expr.ScalarFunction;
import io.stowage.model.type.DataType;
import io.stowage.model.type.Value;
import io.stowage.model.type.ValueTextFormat;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvFileSource;

class ExpressionEdgeCaseTest {
  private static final Column CODE = new Column(7, "code", TEXT);

  @ParameterizedTest
  @CsvFileSource(resources = "edge-cases.txt", delimiter = '|', quoteCharacter = '`')
  void meansWhatPostgresDocuments(ScalarFunction function, String arguments, String expected) {
    List<Expr> literals =
        Stream.of(arguments.split(", ", -1)).<Expr>map(ExpressionEdgeCaseTest::literal).toList();
    String[] outcome = expected.split(" ! ", -1);
    DataType type = type(outcome[0].split(" ", 2)[0]);
    CompiledProjection projection =
        CompiledProjection.compile(List.of(new FunctionCall(function, literals, type)), List.of());
    if (outcome.length == 2) {
      assertThatThrownBy(() -> projection.apply(Batch.of(1)))
          .isInstanceOfSatisfying(
              StowageException.class, e -> assertThat(e.state().code()).isEqualTo(outcome[1]));
    } else {
      assertThat(projection.apply(Batch.of(1)).column(0).value(0, type))
          .isEqualTo(literal(expected).value());
    }
  }

  @Test
  void anEntryThatNoRowUsesRaisesNoError() {
    Vector dictionary = Vector.of(TEXT, List.of(new Value.Text("12"), new Value.Text("twelve")));
    CompiledProjection cast =
        CompiledProjection.compile(List.of(FunctionCall.of(CAST, INTEGER, CODE)), List.of(CODE));
    Batch numbers = Batch.of(5, dictionary.gather(new int[5], 5));
    assertThat(cast.apply(numbers).column(0).value(4, INTEGER)).isEqualTo(new Value.Whole(12));
    assertThatThrownBy(
            () -> cast.apply(Batch.of(5, dictionary.gather(new int[] {0, 0, 0, 1, 0}, 5))))
        .hasMessageContaining("\"twelve\"");
  }

  @Test
  void aFunctionOfADictionaryIsOneDictionaryInEveryBatch() {
    Vector dictionary = Vector.of(TEXT, List.of(new Value.Text("air"), new Value.Text("sea")));
    CompiledProjection upper =
        CompiledProjection.compile(List.of(FunctionCall.of(UPPER, TEXT, CODE)), List.of(CODE));
    Function<int[], TextVector> apply =
        codes -> (TextVector) upper.apply(Batch.of(3, dictionary.gather(codes, 3))).column(0);
    TextVector first = apply.apply(new int[] {0, 0, 0});
    TextVector second = apply.apply(new int[] {1, 0, 1});
    assertThat(second.entries()).isSameAs(first.entries());
    assertThat(second.string(2)).isEqualTo("SEA");
  }

  /** A type, and then a quoted value or NULL. */
  private static Literal literal(String text) {
    String[] parts = text.split(" ", 2);
    DataType type = type(parts[0]);
    return parts[1].equals("NULL")
        ? Literal.nullOf(type)
        : new Literal(
            ValueTextFormat.parse(type, parts[1].substring(1, parts[1].length() - 1)), type);
  }

  private static DataType type(String name) {
    return name.equals("money")
        ? decimal(6, 2)
        : DataType.of(DataType.Kind.valueOf(name.toUpperCase(Locale.ROOT)));
  }
}
