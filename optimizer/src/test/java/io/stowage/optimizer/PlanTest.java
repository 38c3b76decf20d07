package io.stowage.optimizer;

import io.stowage.model.notation.Notation;
import io.stowage.optimizer.explain.Explanation;
import io.stowage.sql.cases.CaseFile;
import io.stowage.sql.statement.Statement;
import io.stowage.sql.statement.StatementParser;
import java.io.IOException;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;

/**
 * SQL in, checked plan out. Run with {@code -Drewrite} to update the files, then judge the diff.
 */
final class PlanTest {
  @TestFactory
  Stream<DynamicTest> reusesPartitioning() throws IOException {
    return cases("reuse-partitioning.txt");
  }

  @TestFactory
  Stream<DynamicTest> reusesOrder() throws IOException {
    return cases("reuse-order.txt");
  }

  @TestFactory
  Stream<DynamicTest> sharesPrunesAndRecords() throws IOException {
    return cases("sharing-and-outputs.txt");
  }

  /** Each case is a wrong answer that some other optimizer has given. */
  @TestFactory
  Stream<DynamicTest> keepsNecessaryExchangesAndSorts() throws IOException {
    return cases("must-stay.txt");
  }

  @TestFactory
  Stream<DynamicTest> hasThreePlannersAndExplains() throws IOException {
    return cases("planners.txt");
  }

  private static Stream<DynamicTest> cases(String file) throws IOException {
    return CaseFile.tests(PlanTest.class, file, PlanTest::plan);
  }

  private static String plan(String sql) {
    List<Statement> statements = StatementParser.parse(sql);
    Settings settings = Settings.DEFAULT;
    for (Statement statement : statements) {
      if (statement instanceof Statement.SetSetting(String _, String name, String value)) {
        settings =
            name.equals("planner")
                ? settings.with(Planner.valueOf(value.toUpperCase(Locale.ROOT)))
                : settings.withBroadcast(value.equals("on"));
      }
    }
    Optimizer optimizer = Fixture.optimizer(settings);
    if (statements.getLast() instanceof Statement.Explain explain) {
      return new Explanation(
              optimizer.plan(Fixture.bind(explain.statement())).plan(), Fixture.TABLES)
          .text();
    }
    CheckedPlan checked = optimizer.plan(Fixture.bind(statements.getLast()));
    return Notation.tree(checked.plan())
        + checked.assumptions().stream()
            .filter(assumption -> assumption.dataVersion().isPresent())
            .map(assumption -> "relies on the contents of " + assumption.table() + "\n")
            .collect(Collectors.joining());
  }
}
