package io.stowage.sql.bind;

import io.stowage.model.error.StowageException;
import io.stowage.model.notation.PlanPrinter;
import io.stowage.model.plan.LogicalQuery;
import io.stowage.model.plan.LogicalWrite;
import io.stowage.model.plan.ResultSink;
import io.stowage.model.table.Field;
import io.stowage.model.type.Value;
import io.stowage.sql.cases.GoldenCaseFile;
import java.io.IOException;
import java.sql.SQLException;
import java.util.List;
import java.util.StringJoiner;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;
import org.junit.jupiter.api.TestInstance;

/** Runs the text files: SQL in, and rows, a plan or an error out. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class SqlCaseFilesTest {
  private final SampleTables sample = new SampleTables();

  SqlCaseFilesTest() throws SQLException {}

  @AfterAll
  void close() throws SQLException {
    sample.close();
  }

  @TestFactory
  Stream<DynamicTest> meanings() throws IOException {
    return GoldenCaseFile.tests(SqlCaseFilesTest.class, "meanings.txt", orError(this::rows));
  }

  @TestFactory
  Stream<DynamicTest> asInPostgresql() throws IOException {
    return GoldenCaseFile.tests(SqlCaseFilesTest.class, "postgresql.txt", this::rows);
  }

  @TestFactory
  Stream<DynamicTest> subqueriesAndScopes() throws IOException {
    return GoldenCaseFile.tests(SqlCaseFilesTest.class, "subqueries.txt", orError(this::rows));
  }

  @TestFactory
  Stream<DynamicTest> errors() throws IOException {
    return GoldenCaseFile.tests(SqlCaseFilesTest.class, "errors.txt", orError(this::plan));
  }

  @TestFactory
  Stream<DynamicTest> plans() throws IOException {
    return GoldenCaseFile.tests(SqlCaseFilesTest.class, "plans.txt", this::plan);
  }

  private String plan(String sql) {
    LogicalQuery query = sample.binder().bind(SampleTables.parse(sql));
    ColumnReferenceAssertions.check(query);
    return PlanPrinter.tree(query).replace("\n\n", "\n");
  }

  private String rows(String sql) {
    LogicalQuery query = sample.binder().bind(SampleTables.parse(sql));
    List<Field> fields =
        query.root().operator() instanceof LogicalWrite write
            ? write.fields()
            : ((ResultSink) query.root().operator()).fields();
    StringJoiner text = new StringJoiner("\n");
    text.add(
        fields.stream()
            .map(field -> field.name() + " " + field.type())
            .collect(Collectors.joining(" | ")));
    for (List<Value> row : sample.run(query)) {
      text.add(
          IntStream.range(0, row.size())
              .mapToObj(
                  i -> row.get(i).equals(Value.NULL) ? "NULL" : fields.get(i).format(row.get(i)))
              .collect(Collectors.joining(" | ")));
    }
    return text.toString();
  }

  private static UnaryOperator<String> orError(UnaryOperator<String> outcome) {
    return sql -> {
      try {
        return outcome.apply(sql);
      } catch (StowageException e) {
        return e.state().code() + " " + e.getMessage();
      }
    };
  }
}
