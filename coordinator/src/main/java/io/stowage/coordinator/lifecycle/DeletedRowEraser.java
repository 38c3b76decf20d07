package io.stowage.coordinator.lifecycle;

import com.google.common.base.Suppliers;
import io.stowage.catalog.client.Catalog;
import io.stowage.catalog.client.ManifestReader;
import io.stowage.catalog.reply.SecondLayoutSummary;
import io.stowage.catalog.reply.TableSummary;
import io.stowage.coordinator.request.JobSettings;
import io.stowage.coordinator.request.StatementRequest;
import io.stowage.model.access.UserIdentity;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.table.DataFile;
import io.stowage.model.table.FileId;
import io.stowage.model.table.SqlIdentifiers;
import io.stowage.model.table.StoredJoin;
import io.stowage.model.table.Table;
import io.stowage.model.table.TableLookup;
import io.stowage.model.table.TableManifest;
import io.stowage.sql.statement.SqlStatement;
import io.stowage.sql.statement.StatementParser;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * Completes ALTER TABLE ... COMPACT, which promises to erase the table's deleted rows. One job
 * cannot always do that: it takes a bounded number of files, all covered by the same second
 * layouts, and it changes one table, while a stored join of another may hold the rows too.
 *
 * @param catalog as the statement's session sees it
 * @param jobs runs a further job to its end
 */
record DeletedRowEraser(Catalog catalog, Consumer<StatementRequest> jobs) {
  private static final int MOST_READINGS = 16;

  /** To be called once a statement's own job has succeeded. */
  void complete(StatementRequest request) {
    if (request.statement() instanceof SqlStatement.CompactTable compact
        && compact.erasesDeletedRows()) {
      try {
        eraseRest(compact.table(), request.withoutKey());
      } catch (StowageException e) {
        throw request.jobSettings().key().isPresent() ? unfinished(e) : e;
      }
    }
  }

  private void eraseRest(String table, StatementRequest further) {
    Set<FileId> left = filesWithDeletedRows(table);
    while (!left.isEmpty()) {
      jobs.accept(further);
      left.retainAll(filesWithDeletedRows(table));
    }
    emptyStaleJoinsOf(table);
  }

  /** The key has succeeded, so a definite error would give it a second outcome. */
  private static StowageException unfinished(StowageException error) {
    return new StowageException(
        SqlState.STATEMENT_COMPLETION_UNKNOWN,
        "the job with this key has been committed, but deleted rows may be left, since a later step failed with %s: %s; send it again to erase them"
            .formatted(error.state().code(), error.getMessage()),
        error);
  }

  private Set<FileId> filesWithDeletedRows(String table) {
    return manifestOf(table).stream()
        .flatMap(manifest -> manifest.files().stream())
        .filter(file -> file.deletedRows() > 0)
        .map(DataFile::id)
        .collect(Collectors.toCollection(HashSet::new));
  }

  /** Empty only if the table has been dropped. */
  private Optional<TableManifest> manifestOf(String table) {

    for (int i = 0; i < MOST_READINGS; i++) {
      Optional<TableManifest> manifest = ManifestReader.current(catalog, table);
      if (manifest.isPresent() || catalog.tables(List.of(table)).find(table).isEmpty()) {
        return manifest;
      }
    }
    throw new StowageException(
        SqlState.SERIALIZATION_FAILURE,
        "table \"%s\" keeps changing, and may still hold deleted rows; compact it again"
            .formatted(table));
  }

  /**
   * A join knows its partner by the name and the layout version that it had, and both can change.
   * So it is spared only if its partner is certainly another table. One whose partner's version no
   * longer exists can never be read again, and loses nothing.
   */
  private void emptyStaleJoinsOf(String name) {
    Supplier<Set<Long>> versionsOfOthers =
        Suppliers.memoize(
            () ->
                catalog
                    .allTables()
                    .map(TableSummary::table)
                    .filter(table -> !table.name().equals(name))
                    .map(Table::layoutVersion)
                    .collect(Collectors.toSet()));
    List<SecondLayoutSummary> joins =
        catalog.allSecondLayouts().filter(it -> it.layout().isJoin() && it.bytes() > 0).toList();
    if (joins.isEmpty()) {
      return;
    }
    TableLookup tables =
        TableLookup.of(
            catalog
                .eachTable(joins.stream().flatMap(SecondLayoutSummary::tables).distinct().toList())
                .toList());
    for (SecondLayoutSummary layout : joins) {
      StoredJoin join = layout.layout().join().orElseThrow();
      long version = join.partner().layoutVersion();
      boolean isPartnerAsItWas =
          tables
              .find(join.join().partner())
              .filter(it -> it.layoutVersion() == version)
              .isPresent();
      if (layout.isStaleJoin(tables)
          && (layout.tables().anyMatch(name::equals)
              || !(isPartnerAsItWas || versionsOfOthers.get().contains(version)))) {
        empty(layout);
      }
    }
  }

  /** Its table may have another owner, so this is a job of the system. */
  private void empty(SecondLayoutSummary join) {
    String sql =
        "ALTER TABLE %s COMPACT LAYOUT %s"
            .formatted(
                SqlIdentifiers.quoteTable(join.table()),
                SqlIdentifiers.quote(join.layout().name()));
    try {
      jobs.accept(
          new StatementRequest(
              JobSettings.defaultsFor(UserIdentity.SYSTEM),
              StatementParser.parseOne(sql),
              List.of(),
              Duration.ZERO));
    } catch (StowageException e) {
      // It may have been dropped meanwhile, as the system does with stale joins of its own.
      if (e.state() != SqlState.UNDEFINED_OBJECT
          && e.state() != SqlState.UNDEFINED_TABLE
          && e.state() != SqlState.INVALID_SCHEMA_NAME) {
        throw e;
      }
    }
  }
}
