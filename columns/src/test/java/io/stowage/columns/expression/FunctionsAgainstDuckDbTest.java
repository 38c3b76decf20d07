package io.stowage.columns.expression;

import static io.stowage.model.expr.ScalarFunction.ABS;
import static io.stowage.model.expr.ScalarFunction.ADD;
import static io.stowage.model.expr.ScalarFunction.ADD_DAYS;
import static io.stowage.model.expr.ScalarFunction.ADD_MICROS;
import static io.stowage.model.expr.ScalarFunction.ADD_MONTHS;
import static io.stowage.model.expr.ScalarFunction.ASCII;
import static io.stowage.model.expr.ScalarFunction.BTRIM;
import static io.stowage.model.expr.ScalarFunction.CAST;
import static io.stowage.model.expr.ScalarFunction.CONCAT;
import static io.stowage.model.expr.ScalarFunction.DATE_TRUNC;
import static io.stowage.model.expr.ScalarFunction.DIFFERENCE;
import static io.stowage.model.expr.ScalarFunction.EXTRACT;
import static io.stowage.model.expr.ScalarFunction.LEFT;
import static io.stowage.model.expr.ScalarFunction.LENGTH;
import static io.stowage.model.expr.ScalarFunction.LIKE;
import static io.stowage.model.expr.ScalarFunction.LOWER;
import static io.stowage.model.expr.ScalarFunction.LPAD;
import static io.stowage.model.expr.ScalarFunction.LTRIM;
import static io.stowage.model.expr.ScalarFunction.MD5;
import static io.stowage.model.expr.ScalarFunction.OCTET_LENGTH;
import static io.stowage.model.expr.ScalarFunction.REGEXP_LIKE;
import static io.stowage.model.expr.ScalarFunction.REGEXP_REPLACE;
import static io.stowage.model.expr.ScalarFunction.REPEAT;
import static io.stowage.model.expr.ScalarFunction.REPLACE;
import static io.stowage.model.expr.ScalarFunction.REVERSE;
import static io.stowage.model.expr.ScalarFunction.RIGHT;
import static io.stowage.model.expr.ScalarFunction.RPAD;
import static io.stowage.model.expr.ScalarFunction.RTRIM;
import static io.stowage.model.expr.ScalarFunction.SPLIT_PART;
import static io.stowage.model.expr.ScalarFunction.STARTS_WITH;
import static io.stowage.model.expr.ScalarFunction.STRPOS;
import static io.stowage.model.expr.ScalarFunction.SUBSTRING;
import static io.stowage.model.expr.ScalarFunction.TO_CHAR;
import static io.stowage.model.expr.ScalarFunction.TRANSLATE;
import static io.stowage.model.expr.ScalarFunction.UPPER;
import static io.stowage.model.type.DataType.BIGINT;
import static io.stowage.model.type.DataType.BOOLEAN;
import static io.stowage.model.type.DataType.DATE;
import static io.stowage.model.type.DataType.DOUBLE;
import static io.stowage.model.type.DataType.INTEGER;
import static io.stowage.model.type.DataType.TEXT;
import static io.stowage.model.type.DataType.TIMESTAMP;
import static io.stowage.model.type.DataType.decimal;
import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.columns.vector.Batch;
import io.stowage.columns.vector.RandomVectors;
import io.stowage.model.expr.Column;
import io.stowage.model.expr.Expr;
import io.stowage.model.expr.FunctionCall;
import io.stowage.model.expr.Literal;
import io.stowage.model.expr.ScalarFunction;
import io.stowage.model.type.DataType;
import io.stowage.model.type.Value;
import io.stowage.model.type.ValueTextFormat;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The text and calendar functions, where DuckDB means what PostgreSQL does. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class FunctionsAgainstDuckDbTest {
  private static final Column S = new Column(0, "s", TEXT);
  private static final Column T = new Column(1, "t", TEXT);
  private static final Column N = new Column(2, "n", INTEGER);
  private static final Column D = new Column(3, "d", DATE);
  private static final Column M = new Column(4, "m", TIMESTAMP);
  private static final Column X = new Column(5, "x", decimal(30, 4));
  private static final List<Column> COLUMNS = List.of(S, T, N, D, M, X);
  private static final List<DataType> TYPES = COLUMNS.stream().map(Column::type).toList();
  private static final List<List<Value>> ROWS = rows();

  private final Connection duck = DriverManager.getConnection("jdbc:duckdb:");

  FunctionsAgainstDuckDbTest() throws SQLException {
    String values =
        ROWS.stream().map(FunctionsAgainstDuckDbTest::sql).collect(Collectors.joining(","));
    try (Statement statement = duck.createStatement()) {
      statement.execute("CREATE TABLE v AS FROM (VALUES %s) v(s, t, n, d, m, x)".formatted(values));
    }
  }

  @AfterAll
  void close() throws SQLException {
    duck.close();
  }

  record Example(String sql, Expr expr) {
    @Override
    public String toString() {
      return sql;
    }
  }

  static Stream<Example> examples() {
    Expr twice = FunctionCall.of(CONCAT, TEXT, S, T, S);
    Expr none = Literal.text("");
    Stream<Example> fields =
        Stream.of(
                "year quarter month week day dow isodow doy isoyear decade century millennium hour minute microseconds"
                    .split(" ", -1))
            .flatMap(
                field ->
                    Stream.of(D, M)
                        .map(
                            of ->
                                example(
                                    "date_part('%s', %s)".formatted(field, of.name()),
                                    EXTRACT,
                                    BIGINT,
                                    Literal.text(field),
                                    of)));
    Stream<Example> truncations =
        Stream.of(
                "decade year quarter month week day hour minute second milliseconds".split(" ", -1))
            .map(
                field ->
                    example(
                        "date_trunc('%s', m)".formatted(field),
                        DATE_TRUNC,
                        TIMESTAMP,
                        Literal.text(field),
                        M));
    Stream<Example> others =
        Stream.of(
            example("length(s || t || s)", LENGTH, INTEGER, twice),
            example("strlen(s)", OCTET_LENGTH, INTEGER, S),
            example("translate(s, 'B', 'b')", LOWER, TEXT, S),
            example("translate(s, 'abshipment', 'ABSHIPMENT')", UPPER, TEXT, S),
            example(
                "substring(s, 2, abs(n))",
                SUBSTRING,
                TEXT,
                S,
                Literal.bigint(2),
                FunctionCall.of(ABS, INTEGER, N)),
            example("left(s, n)", LEFT, TEXT, S, N),
            example("right(s, n)", RIGHT, TEXT, S, N),
            example("ltrim(s, t)", LTRIM, TEXT, S, T),
            example("rtrim(s, t)", RTRIM, TEXT, S, T),
            example("trim(s, t)", BTRIM, TEXT, S, T),
            example("lpad(s, n, 'xé')", LPAD, TEXT, S, N, Literal.text("xé")),
            example("rpad(s, n, 'xé')", RPAD, TEXT, S, N, Literal.text("xé")),
            example("strpos(s, t)", STRPOS, INTEGER, S, T),
            example("starts_with(s, t)", STARTS_WITH, BOOLEAN, S, T),
            example("replace(s, t, '<>')", REPLACE, TEXT, S, T, Literal.text("<>")),
            example("translate(s, t, 'é1')", TRANSLATE, TEXT, S, T, Literal.text("é1")),
            example("repeat(t, n)", REPEAT, TEXT, T, N),
            example("reverse(s)", REVERSE, TEXT, S),
            example(
                "split_part(s || '', 'a', n * 2 + 1)",
                SPLIT_PART,
                TEXT,
                S,
                Literal.text("a"),
                FunctionCall.of(
                    ADD, INTEGER, FunctionCall.of(ADD, INTEGER, N, N), Literal.bigint(1))),
            example("ascii(s)", ASCII, INTEGER, S),
            example("md5(s)", MD5, TEXT, S),
            example("s LIKE t", LIKE, BOOLEAN, S, T, none),
            example(
                "s LIKE '%' || t || '%' || t",
                LIKE,
                BOOLEAN,
                S,
                FunctionCall.of(CONCAT, TEXT, Literal.text("%"), T, Literal.text("%"), T),
                none),
            example(
                "s LIKE t || '%_' || t || '_%'",
                LIKE,
                BOOLEAN,
                S,
                FunctionCall.of(CONCAT, TEXT, T, Literal.text("%_"), T, Literal.text("_%")),
                none),
            example(
                "s LIKE '%!%_%' ESCAPE '!'",
                LIKE, BOOLEAN, S, Literal.text("%!%_%"), Literal.text("!")),
            example(
                "regexp_matches(s, 'ab+.?$', 'i')",
                REGEXP_LIKE,
                BOOLEAN,
                S,
                Literal.text("ab+.?$"),
                Literal.text("i")),
            example(
                "regexp_replace(s, '(a+)(b)?', '[\\2\\1]', 'g')",
                REGEXP_REPLACE,
                TEXT,
                S,
                Literal.text("(a+)(b)?"),
                Literal.text("[\\2\\1]"),
                Literal.text("g")),
            example("d + n", ADD_DAYS, DATE, D, N),
            example("m + to_months(n)", ADD_MONTHS, TIMESTAMP, M, N),
            example("m + to_microseconds(n)", ADD_MICROS, TIMESTAMP, M, N),
            example("m::DATE - d", DIFFERENCE, INTEGER, FunctionCall.of(CAST, DATE, M), D),
            example("d::TIMESTAMP", CAST, TIMESTAMP, D),
            example(
                "strftime(m, '%Y-%m-%d %H:%M:%S.%f %I %p, %a %-d %B %G-%V %j')",
                TO_CHAR,
                TEXT,
                M,
                Literal.text("YYYY-MM-DD HH24:MI:SS.US HH12 AM, Dy FMDD FMMonth IYYY-IW DDD")),
            example("x::TEXT::DOUBLE", CAST, DOUBLE, X),
            example("n", CAST, INTEGER, FunctionCall.of(CAST, TEXT, N)));
    return Stream.of(fields, truncations, others).flatMap(Function.identity());
  }

  @ParameterizedTest
  @MethodSource("examples")
  void agrees(Example example) throws SQLException {
    DataType type = example.expr().type();
    List<List<Value>> expected = new ArrayList<>();
    try (Statement statement = duck.createStatement();
        ResultSet result =
            statement.executeQuery("SELECT (%s)::TEXT FROM v".formatted(example.sql()))) {
      while (result.next()) {
        String text = result.getString(1);
        expected.add(List.of(text == null ? Value.NULL : ValueTextFormat.parse(type, text)));
      }
    }
    Batch batch = new RandomVectors(example.sql().hashCode()).batch(TYPES, ROWS);
    assertThat(
            CompiledProjection.compile(List.of(example.expr()), COLUMNS)
                .apply(batch)
                .toRows(List.of(type)))
        .containsExactlyElementsOf(expected);
  }

  private static Example example(
      String sql, ScalarFunction function, DataType type, Expr... arguments) {
    return new Example(sql, FunctionCall.of(function, type, arguments));
  }

  private static List<List<Value>> rows() {
    RandomVectors samples = new RandomVectors(1);
    return Stream.generate(
            () ->
                Stream.of(
                        samples.value(TEXT, 6),
                        samples.value(TEXT, 2),
                        samples.value(INTEGER, 3),
                        samples.value(DATE, 18),
                        samples.value(TIMESTAMP, 24),
                        samples.value(X.type(), 90))
                    .map(value -> samples.below(20) == 0 ? Value.NULL : value)
                    .toList())
        .limit(300)
        .toList();
  }

  private static String sql(List<Value> row) {
    return IntStream.range(0, row.size())
        .mapToObj(
            c ->
                row.get(c).equals(Value.NULL)
                    ? "NULL"
                    : "'%s'::%s"
                        .formatted(ValueTextFormat.format(TYPES.get(c), row.get(c)), TYPES.get(c)))
        .collect(Collectors.joining(",", "(", ")"));
  }
}
