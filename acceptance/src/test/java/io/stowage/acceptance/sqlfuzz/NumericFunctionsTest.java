package io.stowage.acceptance.sqlfuzz;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.acceptance.sqlfuzz.database.PostgresServer;
import io.stowage.columns.number.NumericArithmetic;
import io.stowage.columns.number.NumericCasts;
import io.stowage.columns.number.NumericMath;
import io.stowage.columns.number.NumericPowers;
import io.stowage.columns.number.RoundingRule;
import io.stowage.columns.vector.DoubleVector;
import io.stowage.columns.vector.LongVector;
import io.stowage.columns.vector.NumericVector;
import io.stowage.columns.vector.Vector;
import io.stowage.model.error.StowageException;
import io.stowage.model.type.DataType;
import io.stowage.model.type.NumericLimits;
import io.stowage.model.type.NumericType;
import io.stowage.model.type.Value;
import io.stowage.model.type.ValueTextFormat;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Compares the text or the error of each function of NUMERICs with PostgreSQL's, on random numbers.
 * Each row is computed alone, and so with one scale, and then again among rows of other scales.
 */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class NumericFunctionsTest {
  private static final int ROWS = Integer.getInteger("numeric.rows", 1000);
  private static final DataType PLAIN = NumericType.PLAIN;

  private static final List<String> EDGES =
      List.of(
          ("NaN Infinity -Infinity 0 0.000 1 -1 1.00 2 -2 3 10 100 0.5 -0.5 0.1 0.9 1.1 0.0001 9999"
                  + " 10000 0.25 4 2.5 9223372036854775807 -9223372036854775808 2147483647 2147483648"
                  + " 170141183460469231731687303715884105727 -170141183460469231731687303715884105728"
                  + " 1e-130 1e300 1e-400 1e400 999999999999999.5 0.000001")
              .split(" "));

  @AutoClose private PostgresServer postgres;
  @AutoClose private Connection connection;

  record Case(String sql, DataType type, BiFunction<NumericVector, NumericVector, Vector> of) {
    Case(String sql, BiFunction<NumericVector, NumericVector, Vector> of) {
      this(sql, PLAIN, of);
    }

    @Override
    public String toString() {
      return sql;
    }
  }

  @BeforeAll
  void startPostgres() throws Exception {
    postgres = new PostgresServer(PostgresServer.requirePrograms());
    connection = postgres.connect("prepareThreshold=0&options=-c%20statement_timeout=0");
  }

  static Stream<Case> cases() {
    Stream<Case> rounding =
        IntStream.of(-20, -2, 0, 2, 19, 45)
            .boxed()
            .flatMap(
                n ->
                    Stream.of(
                        rounding("round(a, %d)".formatted(n), n, RoundingRule.HALF_AWAY),
                        rounding("trunc(a, %d)".formatted(n), n, RoundingRule.TOWARD_ZERO)));
    Stream<Case> casts =
        Stream.of(
                DataType.SMALLINT,
                DataType.BIGINT,
                DataType.REAL,
                DataType.DOUBLE,
                NumericType.of(9, 2),
                NumericType.of(38, 20),
                NumericType.of(60, 30),
                NumericType.of(5, -2),
                NumericType.of(3, 5))
            .map(
                type ->
                    new Case(
                        "a::" + type.toString().replace("DOUBLE", "float8"),
                        type,
                        (a, _) -> NumericCasts.cast(a, PLAIN, type)));
    Stream<Case> others =
        Stream.of(
            new Case("a + b", NumericArithmetic::add),
            new Case("a - b", NumericArithmetic::subtract),
            new Case("a * b", NumericArithmetic::multiply),
            new Case("a / b", NumericArithmetic::divide),
            new Case("a % b", NumericArithmetic::modulo),
            new Case("div(a, b)", NumericArithmetic::wholeQuotient),
            new Case("-a", (a, _) -> NumericArithmetic.negate(a)),
            new Case("abs(a)", (a, _) -> NumericArithmetic.abs(a)),
            new Case("sign(a)", (a, _) -> NumericArithmetic.sign(a)),
            new Case("trim_scale(a)", (a, _) -> NumericArithmetic.trimScale(a, 0)),
            rounding("ceil(a)", 0, RoundingRule.CEILING),
            rounding("floor(a)", 0, RoundingRule.FLOOR),
            new Case("sqrt(a)", (a, _) -> NumericArithmetic.sqrt(a)),
            new Case("exp(a)", (a, _) -> NumericArithmetic.map(a, NumericPowers::exp)),
            new Case("ln(a)", (a, _) -> NumericArithmetic.ln(a)),
            new Case("log(a, b)", (a, b) -> NumericArithmetic.combine(a, b, NumericPowers::log)),
            new Case("a ^ b", NumericArithmetic::power),
            new Case("round(a / b, 2)", (a, b) -> NumericArithmetic.roundedQuotient(a, b, 2)),
            new Case("round(a / b, 12)", (a, b) -> NumericArithmetic.roundedQuotient(a, b, 12)),
            new Case(
                "a::float8::numeric(20, 2)",
                (a, _) ->
                    NumericCasts.cast(
                        NumericCasts.cast(a, PLAIN, DataType.DOUBLE),
                        DataType.DOUBLE,
                        NumericType.of(20, 2))),
            new Case("a::float4::numeric", (a, _) -> through(DataType.REAL, a)),
            new Case("a::float8::numeric", (a, _) -> through(DataType.DOUBLE, a)),
            new Case(
                "(a::float8 / 7)::numeric",
                (a, _) -> {
                  var reals = (DoubleVector) NumericCasts.cast(a, PLAIN, DataType.DOUBLE);
                  return NumericCasts.cast(
                      DoubleVector.generate(a.size(), i -> reals.values()[i] / 7),
                      DataType.DOUBLE,
                      PLAIN);
                }),
            new Case(
                "width_bucket(a, 2.5, b, 7)",
                DataType.INTEGER,
                (a, b) ->
                    LongVector.generate(
                        a.size(),
                        i -> NumericMath.widthBucket(a.number(i), number("2.5"), b.number(i), 7))));
    return Stream.of(rounding, casts, others).flatMap(cases -> cases);
  }

  private static Case rounding(String sql, int places, RoundingRule rule) {
    return new Case(sql, (a, _) -> NumericArithmetic.round(a, places, rule));
  }

  private static Vector through(DataType real, NumericVector numbers) {
    return NumericCasts.cast(NumericCasts.cast(numbers, PLAIN, real), real, PLAIN);
  }

  @ParameterizedTest
  @MethodSource("cases")
  void givesTheTextOfPostgres(Case function) throws SQLException {
    Random random = new Random(function.sql().hashCode());
    List<String> left = new ArrayList<>();
    List<String> right = new ArrayList<>();
    EDGES.forEach(a -> EDGES.forEach(_ -> left.add(a)));
    EDGES.forEach(_ -> right.addAll(EDGES));
    Stream.generate(() -> draw(random)).limit(ROWS).forEach(left::add);
    Stream.generate(() -> draw(random)).limit(ROWS).forEach(right::add);
    List<String> expected = ask(function.sql(), left, right);

    List<String> differences = new ArrayList<>();
    List<Integer> valid = new ArrayList<>();
    for (int row = 0; row < left.size(); row++) {
      List<Integer> alone = List.of(row);
      String actual = outcome(() -> compute(function, left, right, alone).getFirst());
      if (!actual.equals(expected.get(row))) {
        differences.add(
            "%s, %s: %s, not %s"
                .formatted(left.get(row), right.get(row), actual, expected.get(row)));
      } else if (!actual.startsWith("error")) {
        valid.add(row);
      }
    }
    assertThat(differences.stream().limit(8)).as("%d differ", differences.size()).isEmpty();
    assertThat(valid).hasSizeGreaterThan(ROWS / 10);
    assertThat(compute(function, left, right, valid))
        .isEqualTo(valid.stream().map(expected::get).toList());
  }

  private static String draw(Random random) {
    int digits = 1 + random.nextInt(List.of(3, 6, 12, 20, 45).get(random.nextInt(5)));
    BigInteger unscaled = new BigInteger(4 * digits, random).mod(BigInteger.TEN.pow(digits));
    int scale = random.nextInt(4) == 0 ? 0 : random.nextInt(digits + 4);
    BigDecimal number =
        new BigDecimal(random.nextInt(4) == 0 ? unscaled.negate() : unscaled, scale);
    return (random.nextInt(8) == 0 ? number.add(BigDecimal.ONE) : number).toPlainString();
  }

  private static List<String> compute(
      Case function, List<String> left, List<String> right, List<Integer> rows) {
    Vector result =
        function
            .of()
            .apply(
                NumericArithmetic.generate(rows.size(), i -> number(left.get(rows.get(i)))),
                NumericArithmetic.generate(rows.size(), i -> number(right.get(rows.get(i)))));
    return IntStream.range(0, rows.size())
        .mapToObj(i -> ValueTextFormat.format(function.type(), result.value(i, function.type())))
        .toList();
  }

  private static Value number(String text) {
    return ValueTextFormat.parse(PLAIN, text);
  }

  private static String outcome(Supplier<String> text) {
    try {
      return text.get();
    } catch (StowageException e) {
      return "error " + e.state().code();
    }
  }

  /** PostgreSQL's own limit on digits is higher, so it is given ours. */
  private List<String> ask(String sql, List<String> left, List<String> right) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.execute(
          """
          CREATE OR REPLACE FUNCTION outcome(a numeric, b numeric) RETURNS text AS $$
          DECLARE result text;
          BEGIN
            result := (%s)::text;
            RETURN CASE WHEN length(split_part(ltrim(result, '-'), '.', 1)) > %d
              THEN 'error 22003' ELSE result END;
          EXCEPTION WHEN OTHERS THEN RETURN 'error ' || SQLSTATE;
          END $$ LANGUAGE plpgsql"""
              .formatted(sql, NumericLimits.MOST_DIGITS));
    }
    try (PreparedStatement query =
        connection.prepareStatement(
            "SELECT outcome(a::numeric, b::numeric) FROM unnest(?::text[], ?::text[]) t(a, b)")) {
      query.setObject(1, left.toArray(String[]::new));
      query.setObject(2, right.toArray(String[]::new));
      List<String> outcomes = new ArrayList<>();
      try (ResultSet rows = query.executeQuery()) {
        while (rows.next()) {
          outcomes.add(rows.getString(1));
        }
      }
      return outcomes;
    }
  }
}
