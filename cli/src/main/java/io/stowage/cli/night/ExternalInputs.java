package io.stowage.cli.night;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import com.google.common.hash.Hashing;
import io.stowage.catalog.job.ReceiptRequest;
import io.stowage.cli.client.SqlErrorClassifier;
import io.stowage.cli.client.SqlQuoting;
import io.stowage.coordinator.external.ContentFingerprint;
import io.stowage.coordinator.external.ExternalTable;
import io.stowage.coordinator.external.NightListing;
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
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;

/** Has the cluster take the fingerprint of the files and Iceberg tables that a job reads. */
final class ExternalInputs {
  private static final String UNREADABLE = "!";

  /** More do not fit a setting. */
  private static final int MOST_MARKS = 200;

  private ExternalInputs() {}

  /** The name of a column may be among them. */
  static List<ExternalInput> of(ScriptJob job) {
    List<ExternalInput> inputs = new ArrayList<>();
    List<String> settings = new ArrayList<>();
    for (SqlStatement statement : job.statements()) {
      List<SqlToken> tokens = TokenCursor.of(statement.text()).takeUntil(_ -> false);
      List<String> before = List.copyOf(settings);
      for (int at = 0; at + 1 < tokens.size(); at++) {
        String function = tokens.get(at).value();
        if (ExternalTableName.FUNCTIONS.contains(function) && tokens.get(at + 1).is("(")) {
          String call =
              statement.text().substring(tokens.get(at).start(), closing(tokens, at + 1).end());
          Optional<IcebergTableReference> table =
              IcebergTableReference.allIn(call).stream()
                  .findFirst()
                  .filter(_ -> function.equals(ExternalTableName.READ_ICEBERG));
          inputs.add(new ExternalInput(call, table, before, Set.of()));
        }
      }
      for (IcebergTableReference table : ScriptObjectUse.icebergReadsOf(statement)) {
        inputs.add(new ExternalInput(callFor(table), Optional.of(table), before, Set.of()));
      }
      if (statement instanceof SqlStatement.ResetSetting
          || (statement instanceof SqlStatement.SetSetting set
              && !set.name().equals(SqlStatement.SetSetting.TRANSACTION))) {
        settings.add(
            tokens.get(1).is("local")
                ? "SET " + statement.text().substring(tokens.get(1).end())
                : statement.text());
      }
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

  /** An export can make an input unreadable without changing the files that count. */
  static String withoutUnreadable(String digest) {
    return digest.substring(unreadableIn(digest));
  }

  private static SqlToken closing(List<SqlToken> tokens, int opening) {
    int at = opening;
    for (int depth = 1; depth > 0; ) {
      SqlToken token = tokens.get(++at);
      depth += token.is("(") ? 1 : token.is(")") ? -1 : 0;
    }
    return tokens.get(at);
  }

  /** Changes the settings of the connection. */
  static InputFingerprint fingerprint(Connection connection, List<ExternalInput> inputs)
      throws SQLException {
    StringBuilder all = new StringBuilder();
    StringBuilder contents = new StringBuilder();
    int unreadable = 0;
    Set<Integer> files = new LinkedHashSet<>();
    Map<String, String> written = new TreeMap<>();
    for (ExternalInput input : inputs) {
      boolean isListed = input.iceberg().isEmpty() && !input.marks().isEmpty();
      Optional<List<String>> listing =
          isListed && input.marks().size() <= MOST_MARKS
              ? explain(connection, input, input.marks())
                  .filter(it -> it.contains(NightListing.HEADING))
              : Optional.empty();
      Optional<List<String>> plan = explain(connection, input, Set.of());
      unreadable += plan.isEmpty() ? 1 : 0;
      if (listing.isEmpty()) {
        // Nothing shows that the night spares these files, or that it writes them.
        input.marks().forEach(mark -> written.putIfAbsent(mark, ""));
      }
      for (String line : listing.or(() -> plan).orElse(List.of())) {
        if (line.startsWith(ExternalTable.FINGERPRINT)) {
          if (isListed || input.marks().isEmpty()) {
            all.append(line);
          } else {
            input.marks().forEach(mark -> written.merge(mark, line, String::concat));
          }
        } else if (line.startsWith(NightListing.EXPORTED)) {
          String mark = line.substring(NightListing.EXPORTED.length(), line.lastIndexOf(' '));
          written.merge(mark, line, String::concat);
        } else if (line.startsWith(ContentFingerprint.LINE)) {
          contents.append(line);
        } else if (line.startsWith(ExternalTable.URL_HASHES)) {
          Splitter.on(' ')
              .omitEmptyStrings()
              .split(line.substring(ExternalTable.URL_HASHES.length()))
              .forEach(hash -> files.add(Integer.parseUnsignedInt(hash, 16)));
        }
      }
    }
    return new InputFingerprint(
        UNREADABLE.repeat(unreadable) + digestOf(all), digestOf(contents), files, written);
  }

  /** Empty if the input cannot be read. */
  private static Optional<List<String>> explain(
      Connection connection, ExternalInput input, Set<String> marks) throws SQLException {
    // Only an EXPLAIN that asks for a receipt tells the files apart.
    var receipt = new ReceiptRequest(List.copyOf(marks), "", "");
    try (Statement statement = connection.createStatement()) {
      statement.setEscapeProcessing(false);
      for (String setting : input.settings()) {
        statement.execute(setting);
      }
      statement.execute(
          "SET %s = %s".formatted(ReceiptRequest.SETTING, SqlQuoting.literal(receipt.toString())));
      List<String> lines = new ArrayList<>();
      try (ResultSet plan = statement.executeQuery("EXPLAIN SELECT 1 FROM " + input.call())) {
        while (plan.next()) {
          lines.add(plan.getString(1));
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
