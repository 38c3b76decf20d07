package io.stowage.acceptance.simulation.scenario;

import io.stowage.catalog.job.JobRecord;
import io.stowage.catalog.node.RegisteredWorker;
import io.stowage.catalog.reply.BeginReply;
import io.stowage.catalog.reply.CommitReply;
import io.stowage.catalog.reply.SubmitReply;
import io.stowage.catalog.request.CatalogCommand;
import io.stowage.catalog.request.JobCatalogCommand;
import io.stowage.catalog.request.MembershipCatalogCommand;
import java.util.List;
import java.util.Optional;

/** Prints a catalog command and its reply on one line, for the log of a single seed. */
final class CatalogCommandSummary {
  private CatalogCommandSummary() {}

  static String of(CatalogCommand<?> command, Object reply) {
    return brief(command) + " -> " + brief(reply);
  }

  private static String brief(Object value) {
    return switch (value) {
      case JobCatalogCommand.Submit submit -> "Submit " + submit.submission().key().orElse("");
      case JobCatalogCommand.Begin begin ->
          "Begin job %d turn %d by %s".formatted(begin.job(), begin.turn(), begin.owner());
      case JobCatalogCommand.Commit commit ->
          "Commit job %d %s"
              .formatted(
                  commit.job(),
                  commit.change().files().stream()
                      .map(file -> file.id() + "" + file.holders())
                      .toList());
      case JobCatalogCommand.Abort abort -> "Abort " + abort.failure();
      case JobCatalogCommand.Finish _,
          JobCatalogCommand.Refuse _,
          JobCatalogCommand.NewJobBatch _,
          CommitReply _ ->
          value.getClass().getSimpleName();
      case SubmitReply.Recorded recorded ->
          brief(recorded.job())
              + " "
              + recorded.beginReply().map(CatalogCommandSummary::brief).orElse("");
      case SubmitReply.Repeated repeated -> "repeats " + brief(repeated.job());
      case BeginReply.Begun begun -> "attempt " + begun.attempt();
      case BeginReply.Superseded superseded -> "superseded " + brief(superseded.job());
      case JobRecord job -> "job %d %s by %s".formatted(job.id(), job.state(), job.owner());
      case MembershipCatalogCommand.RegisterWorker _ -> "RegisterWorker";
      case RegisteredWorker worker ->
          "%s#%d %s".formatted(worker.id(), worker.incarnation(), worker.state());
      case List<?> list -> list.stream().map(CatalogCommandSummary::brief).toList().toString();
      case Optional<?> maybe -> maybe.map(CatalogCommandSummary::brief).orElse("none");
      default -> value.toString();
    };
  }
}
