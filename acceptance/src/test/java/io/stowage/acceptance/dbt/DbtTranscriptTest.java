package io.stowage.acceptance.dbt;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.common.base.Splitter;
import com.google.common.io.Resources;
import io.stowage.acceptance.sqlfuzz.database.InProcessCluster;
import io.stowage.acceptance.sqlfuzz.database.PostgresServer;
import io.stowage.acceptance.sqlfuzz.database.QueryAnswer;
import io.stowage.acceptance.sqlfuzz.database.ReferenceDatabase;
import java.net.URL;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Sends two runs of a small dbt project, with every kind of model, to Stowage and to PostgreSQL.
 * Every query must give the same rows in both, and every error the same code.
 */
class DbtTranscriptTest {
  private static final Pattern LAYOUT = Pattern.compile("/\\* layout: (.*?) \\*/");
  private static final QueryAnswer SUCCESS = new QueryAnswer.Rows(List.of());

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void everyModelGivesTheSameTableAsInPostgreSql(boolean withLayouts) throws Exception {
    Optional<Path> programs = PostgresServer.programs();
    assumeTrue(
        programs.isPresent() || Boolean.parseBoolean(System.getenv("CI")),
        PostgresServer.HOW_TO_INSTALL);
    URL transcript = Resources.getResource(DbtTranscriptTest.class, "transcript.sql");
    List<String> differences = new ArrayList<>();
    List<String> errors = new ArrayList<>();
    try (PostgresServer server = new PostgresServer(programs.orElseThrow());
        ReferenceDatabase postgres = server.connect();
        InProcessCluster stowage = new InProcessCluster(3)) {
      for (String message :
          Splitter.on("\n\n").split(Resources.toString(transcript, StandardCharsets.UTF_8))) {
        for (String sql : statementsOf(message)) {
          String own = withLayouts ? LAYOUT.matcher(sql).replaceAll("$1") : sql;
          String theirs = sql.replace("\"stowage\".", "\"postgres\".");
          boolean isQuery = sql.startsWith("select");
          String expected =
              summary(isQuery ? postgres.ask(theirs) : postgres.change(theirs), isQuery);
          QueryAnswer actual = stowage.run(own).answer();
          if (!expected.equals(summary(actual, isQuery))) {
            differences.add("%s%ngave %s, and in PostgreSQL %s".formatted(own, actual, expected));
          } else if (actual instanceof QueryAnswer.Failure failure) {
            errors.add(failure.code());
          }
        }
      }
    }
    assertThat(differences).isEmpty();
    assertThat(errors).as("the errors of the model that fails").containsExactly("22012", "25P02");
  }

  private static List<String> statementsOf(String message) {
    return message.startsWith("--")
        ? List.of()
        : Splitter.on(';').trimResults().omitEmptyStrings().splitToList(message);
  }

  private static String summary(QueryAnswer answer, boolean isQuery) {
    return switch (answer) {
      case QueryAnswer.Rows rows -> (isQuery ? rows.sorted() : SUCCESS).toString();
      case QueryAnswer.Failure failure -> failure.code();
    };
  }
}
