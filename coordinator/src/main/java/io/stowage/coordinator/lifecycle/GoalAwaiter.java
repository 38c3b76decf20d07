package io.stowage.coordinator.lifecycle;

import io.stowage.catalog.client.Catalog;
import io.stowage.catalog.reply.FragmentedTable;
import io.stowage.catalog.reply.UnerasedCopy;
import io.stowage.catalog.request.CatalogQuery;
import io.stowage.coordinator.reply.CommandTag;
import io.stowage.coordinator.reply.StatementReply;
import io.stowage.coordinator.request.JobSettings;
import io.stowage.coordinator.request.StatementRequest;
import io.stowage.model.access.UserIdentity;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.schema.NameResolution;
import io.stowage.sql.statement.SqlStatement;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/**
 * Keeps an ALTER TABLE ... COMPACT from returning until its table's goals are met. Maintenance
 * would meet them anyway, at its own pace; this runs the same jobs at once.
 *
 * @param catalog as the statement's session sees it
 * @param jobs runs a further job to its end
 */
record GoalAwaiter(Catalog catalog, Consumer<StatementRequest> jobs) {
  private static final int MOST_NAMED = 10;

  /** Ratis cannot cut the segment that it is writing, so no erasure reaches the log. */
  private static final String IN_CATALOG =
      "single values may stay in the catalog's log until it is cut, and in its records of jobs";

  /** The work may have been dropped since it was listed. */
  private static final Set<SqlState> GONE =
      Set.of(SqlState.UNDEFINED_OBJECT, SqlState.UNDEFINED_TABLE, SqlState.INVALID_SCHEMA_NAME);

  /** To be called once a statement's own job has succeeded. Returns its whole reply. */
  StatementReply await(StatementRequest request, StatementReply reply) {
    if (request.statement() instanceof SqlStatement.CompactTable compact && compact.erases()) {
      try {
        JobSettings own = request.jobSettings().withKey(Optional.empty());
        meetGoals(compact.table(), own.within(own.scope(), NameResolution.PUBLIC));
        List<UnerasedCopy> left =
            catalog.call(
                new CatalogQuery.FindUnerasedCopies(own.user(), Optional.of(compact.table())));
        if (reply instanceof StatementReply.Done(CommandTag tag)) {
          return new StatementReply.Done(
              new CommandTag(tag.command(), tag.rows(), Optional.of(noticeOf(left))));
        }
      } catch (StowageException e) {
        JobSettings settings = request.jobSettings();
        throw settings.key().isEmpty() && settings.scope().transaction() != 0 ? e : unfinished(e);
      }
    }
    return reply;
  }

  private static String noticeOf(List<UnerasedCopy> left) {
    if (left.isEmpty()) {
      return IN_CATALOG;
    }
    return left.stream()
        .limit(MOST_NAMED)
        .map(copy -> "%s (%s)".formatted(copy.holder(), copy.kind()))
        .collect(
            Collectors.joining(
                ", ",
                "the erased rows may still be in ",
                "; system.unerased_copies lists all such places; " + IN_CATALOG));
  }

  private void meetGoals(String table, JobSettings own) {
    var query = new CatalogQuery.FindUnmetGoals(table);
    for (var unmet = catalog.call(query); !unmet.isEmpty(); unmet = catalog.call(query)) {
      FragmentedTable next = unmet.getFirst();
      // Another table, which stores a join with this one, may have another owner.
      JobSettings settings =
          next.table().equals(table) ? own : JobSettings.defaultsFor(UserIdentity.SYSTEM);
      var compaction = SqlStatement.CompactTable.minor(next.table(), next.secondLayout());
      try {
        jobs.accept(new StatementRequest(settings, compaction, List.of(), Duration.ZERO));
      } catch (StowageException e) {
        if (!GONE.contains(e.state()) || catalog.call(query).contains(next)) {
          throw e;
        }
      }
    }
  }

  /** The first job has ended kept versions, so a definite error would be untrue. */
  private static StowageException unfinished(StowageException error) {
    return new StowageException(
        SqlState.STATEMENT_COMPLETION_UNKNOWN,
        "the COMPACT has been committed and has ended the versions that had deleted rows, but some of those may be left, since a later step failed with %s: %s; send it again to erase them"
            .formatted(error.state().code(), error.getMessage()),
        error);
  }
}
