package io.stowage.cli.night;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import com.google.common.hash.Hashing;
import io.stowage.catalog.job.ReceiptRequest;
import io.stowage.cli.client.SqlErrorClassifier;
import io.stowage.cli.client.SqlQuoting;
import io.stowage.coordinator.external.ExternalTable;
import io.stowage.model.external.ExternalTableName;
import io.stowage.sql.lexer.IcebergTableReference;
import io.stowage.sql.lexer.SqlToken;
import io.stowage.sql.lexer.TokenCursor;
import io.stowage.sql.statement.SqlStatement;
import java.net.URLDecoder;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** Has the cluster take the fingerprint of the files and Iceberg tables that a job reads. */
final class ExternalInputs {
  private static final String UNREADABLE = "!";

  private ExternalInputs() {}

  /** What stands for them in a FROM clause. The name of a column may be among them. */
  static List<String> of(ScriptJob job) {
    return job.statements().stream().flatMap(statement -> of(statement).stream()).toList();
  }

  private static List<String> of(SqlStatement statement) {
    List<String> inputs = new ArrayList<>();
    List<SqlToken> tokens = TokenCursor.of(statement.text()).takeUntil(_ -> false);
    for (int at = 0; at + 1 < tokens.size(); at++) {
      if (ExternalTableName.FUNCTIONS.contains(tokens.get(at).value())
          && tokens.get(at + 1).is("(")) {
        inputs.add(
            statement.text().substring(tokens.get(at).start(), closing(tokens, at + 1).end()));
      }
    }
    ScriptObjectUse.icebergReadsOf(statement).forEach(table -> inputs.add(callFor(table)));
    return inputs;
  }

  static boolean isIceberg(String input) {
    return input.toLowerCase(Locale.ROOT).startsWith(ExternalTableName.READ_ICEBERG);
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

  /** The connection must have the job's settings, and is left with those that the job makes. */
  static InputFingerprint fingerprint(Connection connection, ScriptJob job, WatchedInputs watched)
      throws SQLException {
    StringBuilder all = new StringBuilder();
    int unreadable = 0;
    Set<Integer> files = new HashSet<>();
    List<List<String>> replaced = new ArrayList<>();
    for (SqlStatement statement : job.statements()) {
      followSetting(connection, statement);
      for (String input : of(statement).stream().filter(watched.inputs()::contains).toList()) {
        Optional<List<String>> lines = describe(connection, input, watched.isListed(input));
        unreadable += lines.isEmpty() ? 1 : 0;
        for (String line : lines.orElse(List.of())) {
          if (line.startsWith(ExternalTable.FINGERPRINT) && !watched.isListed(input)) {
            all.append(line);
          } else if (line.startsWith(ExternalTable.LISTED_FILE)) {
            List<String> spellings =
                ExternalFileOrder.spellingsOf(
                    URLDecoder.decode(line.substring(line.lastIndexOf(' ') + 1), UTF_8));
            if (watched.laterExports().includeAny(spellings)) {
              replaced.add(spellings);
            } else {
              all.append(line);
            }
          } else if (line.startsWith(ExternalTable.URL_HASHES)) {
            Splitter.on(' ')
                .omitEmptyStrings()
                .split(line.substring(ExternalTable.URL_HASHES.length()))
                .forEach(hash -> files.add(Integer.parseUnsignedInt(hash, 16)));
          }
        }
      }
    }
    return new InputFingerprint(UNREADABLE.repeat(unreadable) + digestOf(all), files, replaced);
  }

  /** A URL may be computed from the time zone or a setting that the job's transaction has set. */
  private static void followSetting(Connection connection, SqlStatement statement)
      throws SQLException {
    if (statement instanceof SqlStatement.SetSetting set && ClusterNames.givesMeaning(set.name())) {
      var _ =
          run(
              connection,
              "SELECT set_config(%s, %s, false)"
                  .formatted(SqlQuoting.literal(set.name()), SqlQuoting.literal(set.value())));
    } else if (statement instanceof SqlStatement.ResetSetting reset
        && reset.name().filter(ClusterNames::givesMeaning).isPresent()) {
      var _ = run(connection, "RESET " + reset.name().get());
    }
  }

  /** Only an EXPLAIN that asks for a receipt tells the files apart. */
  private static Optional<List<String>> describe(Connection connection, String input, boolean lists)
      throws SQLException {
    var request = new ReceiptRequest(List.of(), lists ? ExternalTable.LIST_FILES : "", "");
    return run(
                connection,
                "SET %s = %s"
                    .formatted(ReceiptRequest.SETTING, SqlQuoting.literal(request.toString())))
            .isEmpty()
        ? Optional.empty()
        : run(connection, "EXPLAIN SELECT 1 FROM " + input);
  }

  /** The first column of a statement's rows, or empty if the cluster refuses it. */
  private static Optional<List<String>> run(Connection connection, String sql) throws SQLException {
    List<String> lines = new ArrayList<>();
    try (Statement statement = connection.createStatement()) {
      statement.setEscapeProcessing(false);
      if (statement.execute(sql)) {
        try (ResultSet rows = statement.getResultSet()) {
          while (rows.next()) {
            lines.add(rows.getString(1));
          }
        }
      }
      return Optional.of(lines);
    } catch (SQLException e) {
      if (SqlErrorClassifier.isWorthRetrying(e)) {
        throw e;
      }
      return Optional.empty();
    }
  }

  static String digestOf(CharSequence all) {
    return all.isEmpty()
        ? ""
        : Long.toHexString(Hashing.murmur3_128().hashString(all, UTF_8).asLong());
  }
}
