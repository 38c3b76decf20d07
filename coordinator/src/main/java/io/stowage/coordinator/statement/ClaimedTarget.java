package io.stowage.coordinator.statement;

import io.stowage.catalog.access.NameClaims;
import io.stowage.catalog.access.RequiredPrivilege;
import io.stowage.catalog.client.Catalog;
import io.stowage.catalog.reply.ReadTablesReply;
import io.stowage.catalog.request.CatalogQuery;
import io.stowage.coordinator.external.ExternalTable;
import io.stowage.coordinator.systemtables.SystemTableScanInliner;
import io.stowage.model.access.UserIdentity;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.table.View;
import io.stowage.sql.statement.SqlStatement;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * A table that a superuser means to create, or believes he has created, and whose name an ordinary
 * user has taken. It stays hers, so the statement runs only if it brings its rows along, and she
 * could have read them herself. That is so whenever she has run the same statement.
 */
public record ClaimedTarget(String table, String claimant) {
  /** Throws if the table's rows will come from the client, or from later statements. */
  static Optional<ClaimedTarget> of(SqlStatement statement, ReadTablesReply read) {
    SqlStatement subject =
        statement instanceof SqlStatement.Explain explain && explain.analyze()
            ? explain.statement()
            : statement;
    Optional<ClaimedTarget> target =
        TableChangeBuilder.ifExists(subject)
            .filter(choice -> choice != SqlStatement.IfExists.FAIL)
            .flatMap(_ -> subject.writes())
            .or(() -> subject.fills().filter(read.expected()::contains))
            .flatMap(
                name ->
                    Optional.ofNullable(read.claimants().get(name))
                        .map(claimant -> new ClaimedTarget(name, claimant)));
    boolean hasQuery =
        subject instanceof SqlStatement.CreateTableAs create
            ? create.ifExists() == SqlStatement.IfExists.REPLACE
            : subject.fills().isPresent() && !(subject instanceof SqlStatement.CopyIn);
    if (target.isPresent() && !hasQuery) {
      throw target.get().refusal();
    }
    return target;
  }

  /**
   * Throws unless she may read all that a statement, which has been bound, names. A view will not
   * do in place of its tables, since it may show each user other rows, as the system tables do.
   */
  void requireEntitled(SqlStatement statement, PlanningSnapshot snapshot, Catalog catalog) {
    UserIdentity user =
        catalog.call(new CatalogQuery.ReadUser(claimant)).orElseThrow(this::refusal).principal();
    List<String> named =
        Stream.concat(
                statement.reads().stream(),
                snapshot.views().stream()
                    .flatMap(view -> view.inputs().stream())
                    .map(View.Input::relation))
            .toList();
    if (named.stream().anyMatch(name -> SystemTableScanInliner.find(name).isPresent())
        || !snapshot.external().opened().values().stream()
            .allMatch(files -> mayRead(user, files, catalog))) {
      throw refusal();
    }
    try {
      var _ =
          catalog.call(
              new CatalogQuery.ReadTables(
                  user,
                  named.stream()
                      .map(name -> new RequiredPrivilege(name, RequiredPrivilege.Right.SELECT))
                      .toList()));
    } catch (StowageException e) {
      throw e.state() == SqlState.INSUFFICIENT_PRIVILEGE ? refusal() : e;
    }
  }

  private static boolean mayRead(UserIdentity user, ExternalTable files, Catalog catalog) {
    return catalog.call(new CatalogQuery.ListLocations(user)).stream()
        .anyMatch(
            usable ->
                usable.readable() && usable.location().name().equals(files.location().name()));
  }

  private StowageException refusal() {
    return NameClaims.claimed(table, claimant);
  }
}
