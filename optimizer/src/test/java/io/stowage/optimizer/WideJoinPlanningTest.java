package io.stowage.optimizer;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.optimizer.transform.TransformationMode;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class WideJoinPlanningTest {
  /** Finds the first plan for 24 joins on so many keys. */
  public static final class Planning implements IntConsumer {
    @Override
    public void accept(int keys) {
      String sql =
          "WITH t AS MATERIALIZED (SELECT %s FROM generate_series(1, 100) i) SELECT count(*) FROM t%s"
              .formatted(
                  IntStream.range(0, keys)
                      .mapToObj("i + %d AS c%<d"::formatted)
                      .collect(joining(", ")),
                  IntStream.range(0, 24)
                      .mapToObj(" NATURAL JOIN t t%d"::formatted)
                      .collect(joining()));
      var _ =
          PlannerTestTables.optimizer(
                  OptimizerSettings.DEFAULT.withBudget(1).with(TransformationMode.OFF))
              .plan(PlannerTestTables.bind(sql));
    }
  }

  /** The limits are about twice what it takes. Steps that are cubic in the keys far exceed them. */
  @ParameterizedTest
  @CsvSource({"50, 14000000", "500, 450000000"})
  void joinsOnManyKeysTakeBoundedWork(int keys, long mostCalls)
      throws ReflectiveOperationException {
    assertThat(OptimizerCallCounter.callsOf(Planning.class, keys)).isBetween(1L, mostCalls);
  }
}
