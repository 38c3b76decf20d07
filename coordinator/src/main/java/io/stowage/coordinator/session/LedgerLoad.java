package io.stowage.coordinator.session;

import com.google.common.collect.Lists;
import io.stowage.coordinator.reply.CommandTag;
import io.stowage.coordinator.reply.ResultRowStream;
import io.stowage.coordinator.reply.RowPageCodec;
import io.stowage.coordinator.reply.StatementReply;
import io.stowage.coordinator.request.JobSettings;
import io.stowage.coordinator.request.StatementRequest;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.external.StoredObject;
import io.stowage.model.schema.NameResolution;
import io.stowage.model.table.SqlIdentifiers;
import io.stowage.model.type.Value;
import io.stowage.sql.statement.SqlStatement;
import io.stowage.sql.statement.StatementParser;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Runs a COPY with a ledger, as private jobs of one transaction: it lists the files, reads the
 * ledger, and adds the new files' rows to the table and their names to the ledger. The rows are
 * read from just the versions that are recorded. Two loads that find the same file new conflict in
 * the ledger's key, so only one is published.
 */
record LedgerLoad(
    TransactionWorkspace workspace,
    KeyOutcomes outcomes,
    StatementRequest request,
    SqlStatement.CopyFromFiles copy) {
  private static final int FILES_PER_INSERT = 10_000;

  StatementReply run() {
    List<StoredObject> listed = outcomes.listFiles(scope(), copy);
    boolean hasLedger =
        outcomes.findTable(scope().scope(), copy.ledger().orElseThrow()).isPresent();
    List<StoredObject> fresh = hasLedger ? withoutLoaded(listed) : listed;
    // The rows come first, so that a bad file leaves no write for a savepoint to undo.
    StatementReply reply =
        fresh.isEmpty()
            ? new StatementReply.Done(CommandTag.of(copy, 0))
            : workspace.write(request.with(request.jobSettings(), copy.ofOnly(fresh)));
    if (!hasLedger) {
      createLedger();
    }
    Lists.partition(fresh, FILES_PER_INSERT).forEach(this::record);
    // The commit records the transaction's key, and needs a workspace for that.
    workspace.slot().open();
    return reply;
  }

  private void createLedger() {
    var _ =
        workspace.write(
            step(
                "CREATE TABLE IF NOT EXISTS %s (url TEXT PRIMARY KEY, size BIGINT NOT NULL, version TEXT NOT NULL, loaded_at TIMESTAMPTZ NOT NULL DEFAULT now())"
                    .formatted(ledger())));
  }

  private List<StoredObject> withoutLoaded(List<StoredObject> listed) {
    NavigableMap<Value, StoredObject> fresh = new TreeMap<>(Value::compare);
    listed.forEach(file -> fresh.put(new Value.Text(file.url()), file));
    if (fresh.isEmpty()) {
      return List.of();
    }
    StatementRequest loaded =
        step(
            "SELECT url::text, size || ' ' || version FROM %s WHERE url BETWEEN %s AND %s"
                .formatted(
                    ledger(),
                    SqlIdentifiers.literal(fresh.firstEntry().getValue().url()),
                    SqlIdentifiers.literal(fresh.lastEntry().getValue().url())));
    try (ResultRowStream rows = ((StatementReply.Rows) workspace.read(loaded)).rows()) {
      for (var page = rows.next(); page.isPresent(); page = rows.next()) {
        for (List<Value> row : RowPageCodec.decode(rows.fields(), page.get())) {
          StoredObject file = fresh.remove(row.getFirst());
          if (file != null && !row.getLast().equals(new Value.Text(file.sizeAndVersion()))) {
            throw changed(file);
          }
        }
      }
    }
    return List.copyOf(fresh.values());
  }

  /** ON CONFLICT also refuses a ledger without its key, which would let two loads both commit. */
  private void record(List<StoredObject> files) {
    String rows =
        files.stream()
            .map(
                file ->
                    "(%s, %d, %s)"
                        .formatted(
                            SqlIdentifiers.literal(file.url()),
                            file.size(),
                            SqlIdentifiers.literal(file.version())))
            .collect(Collectors.joining(", "));
    var inserted =
        (StatementReply.Done)
            workspace.write(
                step(
                    "INSERT INTO %s (url, size, version) VALUES %s ON CONFLICT (url) DO NOTHING"
                        .formatted(ledger(), rows)));
    if (inserted.tag().rows().orElseThrow() != files.size()) {
      throw new StowageException(
          SqlState.SERIALIZATION_FAILURE,
          "another COPY has loaded some of these files meanwhile; send this one again");
    }
  }

  private StowageException changed(StoredObject file) {
    return new StowageException(
        SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
        "%s has changed since it was loaded; to load it again, delete its rows and its line in %s, or to keep them, set that line's size to %d and its version to %s"
            .formatted(file.url(), ledger(), file.size(), SqlIdentifiers.literal(file.version())));
  }

  private StatementRequest step(String sql) {
    JobSettings settings = request.jobSettings();
    return request.with(
        settings.within(settings.scope(), NameResolution.PUBLIC), StatementParser.parseOne(sql));
  }

  private JobSettings scope() {
    return workspace.within(request.jobSettings(), Optional.empty());
  }

  private String ledger() {
    return SqlIdentifiers.quoteTable(copy.ledger().orElseThrow());
  }
}
