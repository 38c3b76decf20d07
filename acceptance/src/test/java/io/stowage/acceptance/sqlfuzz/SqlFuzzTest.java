package io.stowage.acceptance.sqlfuzz;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.stowage.acceptance.sqlfuzz.database.PostgresServer;
import io.stowage.acceptance.sqlfuzz.generate.Feature;
import java.nio.file.Path;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** The short run of the SQL fuzzer. For a long one: {@code scripts/fuzz-sql FIRST_SEED QUERIES}. */
class SqlFuzzTest {
  private static final int QUERIES = 2000;

  @Test
  void randomQueriesMeanWhatTheyMeanInPostgreSql() throws Exception {
    Optional<Path> programs = PostgresServer.programs();
    assumeTrue(
        programs.isPresent() || Boolean.parseBoolean(System.getenv("CI")),
        PostgresServer.HOW_TO_INSTALL);
    assertThat(programs).as(PostgresServer.HOW_TO_INSTALL).isPresent();

    FuzzResults findings = new FuzzResults(1);
    new SqlFuzzer(programs.get(), findings).run(0, QUERIES, 4);

    // Speed is for the long run to judge, on a machine that does nothing else.
    assertThat(findings.failures()).isEmpty();
    assertThat(findings.of(Verdict.REFUSED)).as("%s", findings).isLessThan(QUERIES / 100);
    assertThat(findings.withRows()).as("%s", findings).isGreaterThan(QUERIES * 2 / 3);
    assertThat(Feature.values())
        .as("%s", findings)
        .allMatch(feature -> findings.using(feature) > QUERIES / 20);
  }
}
