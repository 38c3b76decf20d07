package io.stowage.cli.night;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import com.google.common.hash.Hashing;
import io.stowage.cli.client.SqlErrorClassifier;
import io.stowage.coordinator.external.ExternalTable;
import io.stowage.model.external.ExternalTableName;
import io.stowage.sql.lexer.IcebergTableReference;
import io.stowage.sql.lexer.SqlToken;
import io.stowage.sql.lexer.TokenCursor;
import io.stowage.sql.statement.SqlStatement;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Has the cluster take the fingerprint of the files and Iceberg tables that a job reads. */
final class ExternalInputs {
  private static final String UNREADABLE = "!";

  private ExternalInputs() {}

  /** What stands for them in a FROM clause. The name of a column may be among them. */
  static List<String> of(ScriptJob job) {
    List<String> inputs = new ArrayList<>();
    for (SqlStatement statement : job.statements()) {
      List<SqlToken> tokens = TokenCursor.of(statement.text()).takeUntil(_ -> false);
      for (int at = 0; at + 1 < tokens.size(); at++) {
        if (ExternalTableName.FUNCTIONS.contains(tokens.get(at).value())
            && tokens.get(at + 1).is("(")) {
          inputs.add(
              statement.text().substring(tokens.get(at).start(), closing(tokens, at + 1).end()));
        }
      }
      ScriptObjectUse.icebergReadsOf(statement).forEach(table -> inputs.add(callFor(table)));
    }
    return inputs;
  }

  private static String callFor(IcebergTableReference table) {
    return new ExternalTableName(
            ExternalTableName.READ_ICEBERG, List.of(table.location(), table.path()), Map.of())
        .toString();
  }

  /** How many of the inputs could not be read when a fingerprint was taken. */
  static int unreadableIn(String fingerprint) {
    return fingerprint.lastIndexOf(UNREADABLE) + 1;
  }

  private static SqlToken closing(List<SqlToken> tokens, int opening) {
    int at = opening;
    for (int depth = 1; depth > 0; ) {
      SqlToken token = tokens.get(++at);
      depth += token.is("(") ? 1 : token.is(")") ? -1 : 0;
    }
    return tokens.get(at);
  }

  static InputFingerprint fingerprint(Connection connection, List<String> inputs)
      throws SQLException {
    StringBuilder all = new StringBuilder();
    int unreadable = 0;
    Set<Integer> files = new HashSet<>();
    for (String input : inputs) {
      try (Statement statement = connection.createStatement()) {
        statement.setEscapeProcessing(false);
        try (ResultSet plan = statement.executeQuery("EXPLAIN SELECT 1 FROM " + input)) {
          while (plan.next()) {
            String line = plan.getString(1);
            if (line.startsWith(ExternalTable.FINGERPRINT)) {
              all.append(line);
            } else if (line.startsWith(ExternalTable.URL_HASHES)) {
              Splitter.on(' ')
                  .omitEmptyStrings()
                  .split(line.substring(ExternalTable.URL_HASHES.length()))
                  .forEach(hash -> files.add(Integer.parseUnsignedInt(hash, 16)));
            }
          }
        }
      } catch (SQLException e) {
        if (SqlErrorClassifier.isWorthRetrying(e)) {
          throw e;
        }
        unreadable++;
      }
    }
    return new InputFingerprint(UNREADABLE.repeat(unreadable) + digestOf(all), files);
  }

  static String digestOf(CharSequence all) {
    return all.isEmpty()
        ? ""
        : Long.toHexString(Hashing.murmur3_128().hashString(all, UTF_8).asLong());
  }
}
