package io.stowage.coordinator.lifecycle;

import io.stowage.catalog.client.Catalog;
import io.stowage.catalog.reply.SecondLayoutSummary;
import io.stowage.catalog.request.CatalogQuery;
import io.stowage.coordinator.request.JobSettings;
import io.stowage.coordinator.request.StatementRequest;
import io.stowage.model.access.UserIdentity;
import io.stowage.model.table.DataFile;
import io.stowage.model.table.FileId;
import io.stowage.model.table.SqlIdentifiers;
import io.stowage.sql.statement.SqlStatement;
import io.stowage.sql.statement.StatementParser;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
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
  /** To be called once a statement's own job has succeeded. */
  void complete(StatementRequest request) {
    if (request.statement() instanceof SqlStatement.CompactTable compact
        && !compact.minor()
        && compact.secondLayout().isEmpty()) {
      Set<FileId> left = filesWithDeletedRows(compact.table());
      while (!left.isEmpty()) {
        jobs.accept(request.withoutKey());
        left.retainAll(filesWithDeletedRows(compact.table()));
      }
      emptyStaleJoinsOf(compact.table());
    }
  }

  private Set<FileId> filesWithDeletedRows(String table) {
    return catalog.call(new CatalogQuery.ReadManifest(table)).stream()
        .flatMap(manifest -> manifest.files().stream())
        .filter(file -> file.deletedRows() > 0)
        .map(DataFile::id)
        .collect(Collectors.toCollection(HashSet::new));
  }

  /** Their tables may have other owners, so these are jobs of the system. */
  private void emptyStaleJoinsOf(String table) {
    for (SecondLayoutSummary layout :
        catalog.call(new CatalogQuery.ListSecondLayouts(Optional.empty()))) {
      if (layout.bytes() > 0
          && layout.layout().isJoin()
          && layout.tables().anyMatch(table::equals)
          && layout.isStaleJoin(catalog.tables(layout.tables().collect(Collectors.toSet())))) {
        String sql =
            "ALTER TABLE %s COMPACT LAYOUT %s"
                .formatted(
                    SqlIdentifiers.quoteTable(layout.table()),
                    SqlIdentifiers.quote(layout.layout().name()));
        jobs.accept(
            new StatementRequest(
                JobSettings.defaultsFor(UserIdentity.SYSTEM),
                StatementParser.parseOne(sql),
                List.of(),
                Duration.ZERO));
      }
    }
  }
}
