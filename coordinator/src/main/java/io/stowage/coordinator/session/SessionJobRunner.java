package io.stowage.coordinator.session;

import io.stowage.coordinator.reply.CopyInSink;
import io.stowage.coordinator.reply.ResultRowStream;
import io.stowage.coordinator.reply.StatementReply;
import io.stowage.coordinator.request.StatementCancellation;
import io.stowage.coordinator.request.StatementExecutor;
import io.stowage.coordinator.request.StatementRequest;
import io.stowage.model.access.UserIdentity;
import io.stowage.sql.analyzer.BindingEnvironment;
import java.util.List;

/** Runs a session's finished requests, so that its client can cancel them and their results. */
final class SessionJobRunner {
  private final UserIdentity user;
  private final StatementExecutor executor;
  private final SessionSettings settings;
  private final PgCatalogQueries catalogQueries;
  private final OpenStatements openStatements;
  private final SessionErrors errors;
  private List<String> notices = List.of();

  SessionJobRunner(
      UserIdentity user,
      StatementExecutor executor,
      SessionSettings settings,
      PgCatalogQueries catalogQueries,
      OpenStatements openStatements,
      SessionErrors errors) {
    this.user = user;
    this.executor = executor;
    this.settings = settings;
    this.catalogQueries = catalogQueries;
    this.openStatements = openStatements;
    this.errors = errors;
  }

  List<String> takeNotices() {
    List<String> taken = notices;
    notices = List.of();
    return taken;
  }

  StatementReply submit(StatementRequest request) {
    StatementCancellation cancellation = new StatementCancellation();
    boolean hasKey = errors.noteRunning(request, cancellation::jobId);
    OpenStatements.OpenStatement entry = openStatements.start(cancellation, hasKey);
    settings.limit(SettingDefinition.TIMEOUT).ifPresent(entry::limitTo);
    try {
      StatementReply reply = run(request, cancellation);
      notices = cancellation.notices().isEmpty() ? notices : cancellation.notices();
      if (!(reply instanceof StatementReply.CopyIn)) {
        errors.noteKeyUnused();
      }
      return switch (reply) {
        case StatementReply.Done done -> {
          entry.end();
          yield done;
        }
        case StatementReply.Rows(ResultRowStream rows) ->
            new StatementReply.Rows(CancellableRowStream.of(rows, entry));
        case StatementReply.CopyOut(ResultRowStream rows) ->
            new StatementReply.CopyOut(CancellableRowStream.of(rows, entry));
        case StatementReply.CopyIn(int columns, CopyInSink sink) ->
            new StatementReply.CopyIn(
                columns, CancellableCopyInSink.of(sink, entry, errors::noteKeyUnused));
      };
    } catch (RuntimeException e) {
      entry.end();
      throw e;
    }
  }

  private StatementReply run(StatementRequest request, StatementCancellation cancellation) {
    PgCatalogQueries.rejectWriteToCatalogs(request.statement());
    return PgCatalogQueries.queryOf(request.statement())
        .<StatementReply>map(
            query ->
                new StatementReply.Rows(
                    BindingEnvironment.inStatement(
                        request.statementStart(),
                        user.name(),
                        () ->
                            catalogQueries.run(
                                request.jobSettings(), query, request.parameters(), cancellation))))
        .orElseGet(() -> executor.execute(request, cancellation));
  }
}
