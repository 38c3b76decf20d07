package io.stowage.optimizer;

import io.stowage.model.notation.PlanPrinter;
import io.stowage.optimizer.explain.PlanExplanation;
import io.stowage.optimizer.transform.TransformationMode;
import io.stowage.sql.cases.GoldenCaseFile;
import io.stowage.sql.statement.SqlStatement;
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
final class ExpectedPlansTest {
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

  @TestFactory
  Stream<DynamicTest> choosesBetweenSecondLayouts() throws IOException {
    return cases("second-layouts.txt");
  }

  @TestFactory
  Stream<DynamicTest> reusesIcebergsBuckets() throws IOException {
    return cases("iceberg.txt");
  }

  @TestFactory
  Stream<DynamicTest> appliesTransformationRules() throws IOException {
    return cases("transformations.txt");
  }

  @TestFactory
  Stream<DynamicTest> sharesLargeWindows() throws IOException {
    return cases("spread-windows.txt");
  }

  @TestFactory
  Stream<DynamicTest> foldsJoinsThatMultiply() throws IOException {
    return cases("folds.txt");
  }

  @TestFactory
  Stream<DynamicTest> matchesTheDocumentation() throws IOException {
    return cases("walkthrough.txt");
  }

  private static Stream<DynamicTest> cases(String file) throws IOException {
    return GoldenCaseFile.tests(ExpectedPlansTest.class, file, ExpectedPlansTest::plan);
  }

  private static String plan(String sql) {
    List<SqlStatement> statements = StatementParser.parse(sql);
    OptimizerSettings settings = OptimizerSettings.DEFAULT;
    for (SqlStatement statement : statements) {
      if (statement
          instanceof SqlStatement.SetSetting(String _, String name, String value, boolean _)) {
        settings =
            switch (name) {
              case "planner" -> settings.with(PlannerMode.valueOf(value.toUpperCase(Locale.ROOT)));
              case "second_layouts" -> settings.withSecondLayouts(value.equals("on"));
              case "transformations" ->
                  settings.with(TransformationMode.valueOf(value.toUpperCase(Locale.ROOT)));
              default -> settings.withBroadcast(value.equals("on"));
            };
      }
    }
    Optimizer optimizer = PlannerTestTables.optimizer(settings);
    if (statements.getLast() instanceof SqlStatement.Explain explain) {
      return new PlanExplanation(
              optimizer.plan(PlannerTestTables.bind(explain.statement())).plan(),
              PlannerTestTables.TABLES)
          .text();
    }
    CheckedPlan checked = optimizer.plan(PlannerTestTables.bind(statements.getLast()));
    return PlanPrinter.tree(checked.plan())
        + PlanExplanation.describeTransformations(checked.transformations())
        + checked.assumptions().stream()
            .filter(assumption -> assumption.dataVersion().isPresent())
            .map(assumption -> "relies on the contents of " + assumption.table() + "\n")
            .collect(Collectors.joining());
  }
}
