package io.stowage.cli.night;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import com.google.common.collect.Lists;
import io.stowage.catalog.job.JobReceipt;
import io.stowage.catalog.job.ReceiptRequest;
import io.stowage.cli.client.SqlErrorClassifier;
import io.stowage.cli.client.SqlQuoting;
import io.stowage.coordinator.external.ExternalTable;
import io.stowage.coordinator.external.NightListing;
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
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Files or an Iceberg table that a job reads.
 *
 * @param call what stands for it in a FROM clause
 * @param settings the SETs and RESETs before it, without their LOCAL
 */
record ExternalInput(String call, Optional<IcebergTableReference> iceberg, List<String> settings) {
  /** The name of a column may be among them. */
  static List<ExternalInput> allOf(ScriptJob job, List<String> viewTexts) {
    List<ExternalInput> inputs = new ArrayList<>();
    List<String> settings = new ArrayList<>(Lists.transform(job.settings(), SqlStatement::text));
    for (SqlStatement statement : job.statements()) {
      List<SqlToken> tokens = tokensOf(statement.text());
      List<String> before = List.copyOf(settings);
      inputs.addAll(
          callsIn(
              statement instanceof SqlStatement.CopyFromFiles copy
                  ? tokensOf(copy.reader().toString())
                  : tokens,
              before));
      for (IcebergTableReference table :
          ScriptObjectUse.icebergReadsOf(statement, new TokenCursor(tokens))) {
        var call =
            new ExternalTableName(
                ExternalTableName.READ_ICEBERG, List.of(table.location(), table.path()), Map.of());
        inputs.add(new ExternalInput(call.toString(), Optional.of(table), before));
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
    viewTexts.forEach(text -> inputs.addAll(callsIn(tokensOf(text), List.copyOf(settings))));
    return inputs;
  }

  private static List<SqlToken> tokensOf(String text) {
    return TokenCursor.of(text).takeUntil(_ -> false);
  }

  private static List<ExternalInput> callsIn(List<SqlToken> tokens, List<String> before) {
    String text = tokens.getFirst().source();
    List<ExternalInput> inputs = new ArrayList<>();
    for (int at = 0; at + 1 < tokens.size(); at++) {
      String function = tokens.get(at).value();
      if (ExternalTableName.FUNCTIONS.contains(function) && tokens.get(at + 1).is("(")) {
        String call = text.substring(tokens.get(at).start(), closing(tokens, at + 1).end());
        inputs.add(
            new ExternalInput(
                call,
                IcebergTableReference.allIn(call).stream()
                    .findFirst()
                    .filter(_ -> function.equals(ExternalTableName.READ_ICEBERG)),
                before));
      }
    }
    return inputs;
  }

  private static SqlToken closing(List<SqlToken> tokens, int opening) {
    int at = opening;
    for (int depth = 1; depth > 0; ) {
      SqlToken token = tokens.get(++at);
      depth += token.is("(") ? 1 : token.is(")") ? -1 : 0;
    }
    return tokens.get(at);
  }

  /**
   * One file, or a whole Iceberg table.
   *
   * @param url that of a file as it was listed, or the last name of the table after {@code
   *     iceberg:}
   * @param realUrl the same without links
   * @param table present for an Iceberg table
   * @param contents as in {@link NightListing#FILE}
   */
  record ListedFile(
      String url,
      String realUrl,
      String version,
      String contents,
      Optional<IcebergTableReference> table) {
    ListedFile at(String other) {
      return new ListedFile(other, other, version, contents, table);
    }
  }

  /** Nothing tells whether a table of PostgreSQL has the rows that it had. */
  boolean isComparable() {
    return !tokensOf(call).getFirst().value().equals(ExternalTableName.READ_POSTGRES);
  }

  /** Has the cluster list it. What cannot be read has no files. */
  List<ListedFile> list(Connection connection) throws SQLException {
    if (!isComparable()) {
      return List.of();
    }
    try (Statement statement = connection.createStatement()) {
      statement.setEscapeProcessing(false);
      statement.execute("RESET ALL; RESET ROLE");
      for (String setting : settings) {
        statement.execute(setting);
      }
      var receipt = new ReceiptRequest(List.of(), iceberg.isEmpty() ? NightListing.LABEL : "", "");
      statement.execute(
          "SET %s = %s".formatted(ReceiptRequest.SETTING, SqlQuoting.literal(receipt.toString())));
      List<ListedFile> files = new ArrayList<>();
      try (ResultSet plan = statement.executeQuery("EXPLAIN SELECT 1 FROM " + call)) {
        while (plan.next()) {
          fileIn(plan.getString(1)).ifPresent(files::add);
        }
      }
      return files;
    } catch (SQLException e) {
      if (SqlErrorClassifier.isWorthRetrying(e)) {
        throw e;
      }
      return List.of();
    }
  }

  private Optional<ListedFile> fileIn(String line) {
    if (line.startsWith(NightListing.FILE)) {
      List<String> parts =
          Splitter.on('\t')
              .splitToStream(line.substring(NightListing.FILE.length()))
              .map(part -> URLDecoder.decode(part, UTF_8))
              .toList();
      return Optional.of(
          new ListedFile(
              parts.get(0),
              parts.get(1),
              parts.get(2),
              parts.size() > 3 ? parts.get(3) : "",
              Optional.empty()));
    }
    return iceberg
        .filter(_ -> line.startsWith(ExternalTable.FINGERPRINT))
        .map(table -> JobReceipt.OUTSIDE + IcebergIdentities.lastNameOf(table))
        .map(name -> new ListedFile(name, name, line, "", iceberg));
  }
}
