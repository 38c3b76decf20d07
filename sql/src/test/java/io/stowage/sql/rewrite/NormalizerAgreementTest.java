package io.stowage.sql.rewrite;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.model.error.StowageException;
import io.stowage.model.notation.PlanPrinter;
import io.stowage.model.plan.LogicalQuery;
import io.stowage.model.type.Value;
import io.stowage.sql.reference.ReferencePlanInterpreter;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

/**
 * Raw and normalized plans return the same rows, and the normalized one fails only if the raw does.
 */
class NormalizerAgreementTest {
  private static final int QUERIES = Integer.getInteger("queries", 4000);
  private static final int DATA_SETS = 3;

  @Test
  void randomPlansKeepTheirMeaning() {
    int withRows = 0;
    for (int seed = 0; seed < QUERIES; seed++) {
      RandomLogicalPlanGenerator source =
          new RandomLogicalPlanGenerator(seed * 0x9E3779B97F4A7C15L);
      LogicalQuery raw = source.query(1 + seed % 9);
      LogicalQuery normal = PlanNormalizer.normalize(raw);
      try {
        NormalFormAssertions.check(normal);
        for (int i = 0; i < DATA_SETS; i++) {
          withRows += compare(raw, normal, source.tables()) ? 1 : 0;
        }
      } catch (AssertionError | StowageException e) {
        throw new AssertionError(
            "seed %d%n%s%n%s%n%s"
                .formatted(seed, PlanPrinter.tree(raw), PlanPrinter.tree(normal), e.getMessage()),
            e);
      }
    }
    assertThat(withRows).as("comparisons of results that had rows").isGreaterThan(QUERIES);
  }

  private static boolean compare(
      LogicalQuery raw, LogicalQuery normal, Map<String, List<List<Value>>> tables) {
    List<List<Value>> expected;
    try {
      expected = ReferencePlanInterpreter.run(raw, tables);
    } catch (StowageException unguarded) {
      return false;
    }
    assertThat(counted(ReferencePlanInterpreter.run(normal, tables))).isEqualTo(counted(expected));
    return !expected.isEmpty();
  }

  private static Map<List<Value>, Long> counted(List<List<Value>> rows) {
    return rows.stream().collect(Collectors.groupingBy(row -> row, Collectors.counting()));
  }
}
