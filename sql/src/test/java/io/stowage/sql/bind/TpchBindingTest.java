package io.stowage.sql.bind;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.model.plan.LogicalQuery;
import io.stowage.model.plan.Scan;
import io.stowage.sql.statement.SqlStatement;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestFactory;

class TpchBindingTest {
  /** For each query, how many tables its text reads; the NOT IN of query 16 reads its own twice. */
  private static final List<Integer> TABLES_READ =
      List.of(1, 9, 3, 2, 6, 1, 6, 8, 6, 4, 6, 2, 2, 2, 2, 4, 3, 4, 2, 5, 6, 3);

  @TestFactory
  Stream<DynamicTest> noSubqueryComputesTheOuterQueryAgain() {
    return IntStream.rangeClosed(1, 22)
        .mapToObj(
            number ->
                DynamicTest.dynamicTest(
                    "query " + number,
                    () -> {
                      LogicalQuery query =
                          TpchBindingFixture.BINDER.bind(
                              SampleTables.parse(TpchBindingFixture.query(number)));
                      ColumnReferenceAssertions.check(query);
                      assertThat(query.nodes().filter(node -> node.operator() instanceof Scan))
                          .hasSize(TABLES_READ.get(number - 1));
                    }));
  }

  @Test
  void threadsShareABinderAndAStatement() {
    SqlStatement.Planned statement = SampleTables.parse(TpchBindingFixture.query(21));
    assertThat(
            IntStream.range(0, 32)
                .parallel()
                .mapToObj(_ -> TpchBindingFixture.BINDER.bind(statement))
                .distinct())
        .hasSize(1);
  }
}
