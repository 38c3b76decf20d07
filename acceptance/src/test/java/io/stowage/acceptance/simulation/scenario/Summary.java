package io.stowage.acceptance.simulation.scenario;

import io.stowage.catalog.job.Job;
import io.stowage.catalog.node.Worker;
import io.stowage.catalog.reply.Admission;
import io.stowage.catalog.reply.Beginning;
import io.stowage.catalog.reply.Publication;
import io.stowage.catalog.request.Command;
import io.stowage.catalog.request.JobCommand;
import io.stowage.catalog.request.NodeCommand;
import java.util.List;
import java.util.Optional;

/** Prints a catalog command and its reply on one line, for the log of a single seed. */
final class Summary {
  private Summary() {}

  static String of(Command<?> command, Object reply) {
    return brief(command) + " -> " + brief(reply);
  }

  private static String brief(Object value) {
    return switch (value) {
      case JobCommand.Submit submit -> "Submit " + submit.submission().key().orElse("");
      case JobCommand.Begin begin ->
          "Begin job %d turn %d by %s".formatted(begin.job(), begin.turn(), begin.owner());
      case JobCommand.Commit commit ->
          "Commit job %d %s"
              .formatted(
                  commit.job(),
                  commit.change().files().stream()
                      .map(file -> file.id() + "" + file.holders())
                      .toList());
      case JobCommand.Abort abort -> "Abort " + abort.failure();
      case JobCommand.Finish _, JobCommand.Refuse _, JobCommand.Arrivals _, Publication _ ->
          value.getClass().getSimpleName();
      case Admission.Recorded recorded ->
          brief(recorded.job()) + " " + recorded.beginning().map(Summary::brief).orElse("");
      case Admission.Repeated repeated -> "repeats " + brief(repeated.job());
      case Beginning.Begun begun -> "attempt " + begun.attempt();
      case Beginning.Superseded superseded -> "superseded " + brief(superseded.job());
      case Job job -> "job %d %s by %s".formatted(job.id(), job.state(), job.owner());
      case NodeCommand.RegisterWorker _ -> "RegisterWorker";
      case Worker worker -> "%s#%d %s".formatted(worker.id(), worker.incarnation(), worker.state());
      case List<?> list -> list.stream().map(Summary::brief).toList().toString();
      case Optional<?> maybe -> maybe.map(Summary::brief).orElse("none");
      default -> value.toString();
    };
  }
}
