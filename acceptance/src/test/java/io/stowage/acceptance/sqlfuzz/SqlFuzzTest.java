package io.stowage.acceptance.sqlfuzz;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.acceptance.sqlfuzz.database.PostgresServer;
import io.stowage.acceptance.sqlfuzz.generate.SqlFeature;
import io.stowage.optimizer.transform.rules.TransformationRules;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The short run of the SQL fuzzer. For a long one: {@code scripts/fuzz-sql FIRST_SEED QUERIES}. */
class SqlFuzzTest {
  private static final int QUERIES = 2000;

  @Test
  void randomQueriesMeanWhatTheyMeanInPostgreSql() throws Exception {
    SqlFuzzResults results = new SqlFuzzResults(1);
    new SqlFuzzer(PostgresServer.requirePrograms(), results).run(0, QUERIES, 4);

    // Speed is for the long run to judge, on a machine that does nothing else.
    assertThat(results.failures()).isEmpty();
    assertThat(results.of(ComparisonVerdict.REFUSED)).as("%s", results).isLessThan(QUERIES / 100);
    assertThat(results.withRows()).as("%s", results).isGreaterThan(QUERIES * 2 / 3);
    assertThat(SqlFeature.values())
        .as("%s", results)
        .allMatch(feature -> results.using(feature) > QUERIES / 20);
    assertThat(List.of("DELETE", "UPDATE", "MERGE"))
        .as("%s", results)
        .allMatch(
            verb ->
                results.changes(verb, "of some rows") > 20 && results.changes(verb, "refused") < 5);
    assertThat(results.changes("MERGE", "failed in both")).as("%s", results).isPositive();
    assertThat(results.changes("NUMERIC query", "compared"))
        .as("%s", results)
        .isGreaterThan(QUERIES / 4);
    assertThat(results.changes("NUMERIC table", "compared"))
        .as("%s", results)
        .isGreaterThan(QUERIES / 20);
    assertThat(TransformationRules.ALL)
        .as("%s", results)
        .allMatch(rule -> results.transformedBy(rule.name()) > 0);
  }
}
