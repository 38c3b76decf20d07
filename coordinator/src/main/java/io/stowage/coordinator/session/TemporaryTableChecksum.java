package io.stowage.coordinator.session;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import io.stowage.coordinator.reply.ResultRowStream;
import io.stowage.coordinator.reply.StatementReply;
import io.stowage.coordinator.request.JobSettings;
import io.stowage.coordinator.request.KeyContext;
import io.stowage.coordinator.request.StatementRequest;
import io.stowage.model.error.StowageException;
import io.stowage.model.schema.NameResolution;
import io.stowage.model.table.SqlIdentifiers;
import io.stowage.model.table.Table;
import io.stowage.sql.lexer.SqlToken;
import io.stowage.sql.statement.SqlStatement;
import io.stowage.sql.statement.StatementParser;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Tells whether a write has left a temporary table with the same rows in two sessions. Nothing else
 * shows that: a query may call {@code random()} through a view, read a file, or number rows in the
 * order in which they arrive.
 */
record TemporaryTableChecksum(TransactionWorkspace workspace, KeyOutcomes outcomes) {
  private static final String UNKNOWN = "unknown";
  private static final Set<String> CONSTANT_WORDS = SqlToken.words("values cast");

  /** The write has succeeded even if its table cannot be read just now, so this does not fail. */
  String after(StatementRequest write) {
    try {
      return take(write);
    } catch (StowageException _) {
      return UNKNOWN;
    }
  }

  boolean matches(StatementRequest write, String first) {
    return !first.equals(UNKNOWN) && first.equals(after(write));
  }

  private String take(StatementRequest write) {
    JobSettings settings = workspace.within(write.jobSettings(), Optional.empty());
    Optional<Table> table =
        write
            .statement()
            .writes()
            .flatMap(name -> outcomes.findTable(settings.scope(), name))
            .filter(target -> mayVary(write, target));
    if (table.isEmpty()) {
      return "";
    }
    var query =
        new StatementRequest(
            JobSettings.defaultsFor(settings.user())
                .within(settings.scope(), NameResolution.PUBLIC),
            StatementParser.parseOne(queryOf(table.get())),
            List.of(),
            Duration.ZERO);
    Hasher checksum = Hashing.murmur3_128().newHasher();
    table
        .get()
        .fields()
        .forEach(field -> checksum.putUnencodedChars(field.name() + field.type() + field.rules()));
    try (ResultRowStream rows =
        ((StatementReply.Rows) outcomes.onceAdmitted(() -> workspace.read(query))).rows()) {
      for (var page = rows.next(); page.isPresent(); page = rows.next()) {
        checksum.putBytes(page.get().values().toArray());
      }
    }
    return checksum.hash().toString();
  }

  /** Rows that the client sends are compared by their key, so a loop of them reads no table. */
  private static boolean mayVary(StatementRequest write, Table table) {
    boolean computes =
        table.fields().stream().anyMatch(field -> field.rules().computedDefault().isPresent());
    return switch (write.statement()) {
      case SqlStatement.CreateTable create -> !create.reads().isEmpty();
      case SqlStatement.Truncate _, SqlStatement.ChangeIndex _ -> false;
      case SqlStatement.CopyIn _ -> computes;
      case SqlStatement.Insert insert ->
          computes
              || write.context().flatMap(KeyContext::arguments).isPresent()
              || !insert.reads().isEmpty()
              || !isListOfConstants(insert.query().tokens());
      default -> true;
    };
  }

  private static boolean isListOfConstants(List<SqlToken> query) {
    return query.getFirst().is("values")
        && query.stream().noneMatch(token -> token.is("select"))
        && IntStream.range(1, query.size())
            .filter(at -> query.get(at).is("("))
            .mapToObj(at -> query.get(at - 1))
            .allMatch(before -> !before.isName() || before.isOneOf(CONSTANT_WORDS));
  }

  private static String queryOf(Table table) {
    return "SELECT count(*), sum(translate(left(md5(concat(%s)), 18), 'abcdef', '012345')::numeric(18, 0)) FROM %s"
        .formatted(
            table.fields().stream()
                .map(
                    field ->
                        "coalesce(md5(%s::text), '-')"
                            .formatted(SqlIdentifiers.quote(field.name())))
                .collect(Collectors.joining(", ")),
            SqlIdentifiers.quoteTable(table.name()));
  }
}
