package io.stowage.sql.bind;

import io.stowage.model.notation.PlanPrinter;
import io.stowage.sql.cases.GoldenCaseFile;
import java.io.IOException;
import java.sql.SQLException;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;

/** SQL over the sample tables in, normalized plan out. */
class NormalizedPlansTest {
  @TestFactory
  Stream<DynamicTest> filters() throws IOException, SQLException {
    return plans("plans-filters.sql");
  }

  @TestFactory
  Stream<DynamicTest> joins() throws IOException, SQLException {
    return plans("plans-joins.sql");
  }

  @TestFactory
  Stream<DynamicTest> shapes() throws IOException, SQLException {
    return plans("plans-shapes.sql");
  }

  private static Stream<DynamicTest> plans(String file) throws IOException, SQLException {
    try (SampleTables sample = new SampleTables()) {
      StatementBinder binder = sample.binder();
      return GoldenCaseFile.tests(
          NormalizedPlansTest.class,
          file,
          sql -> PlanPrinter.tree(binder.bind(SampleTables.parse(sql))));
    }
  }
}
