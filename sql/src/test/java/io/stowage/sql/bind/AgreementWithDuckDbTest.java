package io.stowage.sql.bind;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.model.plan.LogicalQuery;
import io.stowage.model.plan.ResultSink;
import io.stowage.model.type.Value;
import io.stowage.sql.cases.GoldenCaseFile;
import io.stowage.sql.statement.SqlStatement;
import io.stowage.sql.statement.StatementParser;
import java.math.BigDecimal;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;
import org.junit.jupiter.api.TestInstance;

/** Plans, both as lowered and as normalized, give DuckDB's answers when they are interpreted. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class AgreementWithDuckDbTest {
  private static final int RANDOM_QUERIES = Integer.getInteger("queries", 400);

  private final SampleTables sample = new SampleTables();

  AgreementWithDuckDbTest() throws SQLException {}

  @AfterAll
  void close() throws SQLException {
    sample.close();
  }

  @TestFactory
  Stream<DynamicTest> writtenQueries() {
    return StatementParser.parse(
            GoldenCaseFile.resource(AgreementWithDuckDbTest.class, "answers.sql"))
        .stream()
        .map(query -> DynamicTest.dynamicTest(query.text(), () -> agree(query.text())));
  }

  @TestFactory
  Stream<DynamicTest> randomSubqueries() {
    return IntStream.range(0, RANDOM_QUERIES)
        .mapToObj(
            seed ->
                DynamicTest.dynamicTest(
                    "seed " + seed, () -> agree(new RandomSubqueryGenerator(seed).query())));
  }

  void agree(String sql) throws SQLException {
    SqlStatement.Planned statement = SampleTables.parse(sql);
    LogicalQuery lowered = sample.binder().plan(statement, List.of());
    ResultSink result = (ResultSink) lowered.root().operator();
    List<String> expected = lines(sample.reference(sql, result.fields()), result);
    for (LogicalQuery query : List.of(lowered, sample.binder().bind(statement))) {
      ColumnReferenceAssertions.check(query);
      assertThat(lines(sample.run(query), result)).as(sql).isEqualTo(expected);
    }
  }

  private static List<String> lines(List<List<Value>> rows, ResultSink result) {
    Stream<String> lines =
        rows.stream()
            .map(row -> row.stream().map(AgreementWithDuckDbTest::rounded).toList().toString());
    return (result.order().isEmpty() ? lines.sorted() : lines).toList();
  }

  private static String rounded(Value value) {
    return switch (value) {
      case Value.Real(double real) -> "%.9g".formatted(real);
      case Value.Exact(BigDecimal exact) -> "%.9g".formatted(exact.doubleValue());
      case Value.Whole(long whole) -> Long.toString(whole);
      case Value.Text _, Value.Binary _, Value.Null _ -> value.toString();
    };
  }
}
