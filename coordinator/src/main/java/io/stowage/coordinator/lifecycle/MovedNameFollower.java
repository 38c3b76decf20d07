package io.stowage.coordinator.lifecycle;

import io.stowage.catalog.client.Catalog;
import io.stowage.catalog.request.CatalogQuery;
import io.stowage.coordinator.request.JobSettings;
import io.stowage.coordinator.request.StatementRequest;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.schema.NameResolution;
import io.stowage.sql.statement.StatementParser;
import java.util.function.Function;

/**
 * Resolves a statement's names again whenever the catalog finds that one of its tables has moved
 * within the search path. It needs no session, so a job that is taken over follows moves too.
 */
record MovedNameFollower(Catalog catalog) {
  private static final int MOST_TRIES = 64;

  /** Does work that has had no effect if it fails because a name has moved. */
  <T> T run(StatementRequest request, Function<StatementRequest, T> work) {
    StatementRequest latest = request;
    for (int tries = 0; tries < MOST_TRIES; tries++) {
      try {
        return work.apply(latest);
      } catch (StowageException e) {
        if (e.state() != SqlState.NAME_MOVED) {
          throw e;
        }
        latest = resolvedAgain(latest);
      }
    }
    throw new StowageException(
        SqlState.SERIALIZATION_FAILURE,
        "a table keeps moving between the schemas of the search path; send the statement again");
  }

  private StatementRequest resolvedAgain(StatementRequest request) {
    JobSettings old = request.jobSettings();
    NameResolution names =
        catalog
            .within(old.scope())
            .call(new CatalogQuery.FollowMovedNames(old.user(), old.resolution()));
    return request.with(
        old.within(old.scope(), names),
        old.timeZone().apply(() -> StatementParser.resolve(request.statement(), names)));
  }
}
