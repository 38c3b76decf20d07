package io.stowage.coordinator.dispatch;

import io.stowage.coordinator.tiling.Feed;
import io.stowage.coordinator.tiling.Homes;
import io.stowage.model.layout.Scheme;
import io.stowage.model.plan.TableScan;
import io.stowage.model.plan.TableWrite;
import io.stowage.model.stage.Destination;
import io.stowage.model.stage.Piece;
import io.stowage.model.stage.Source;
import io.stowage.model.stage.Stage;
import io.stowage.model.stage.Task;
import io.stowage.model.table.Table;
import io.stowage.model.table.WorkerId;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * Builds the stage and task messages that workers are sent, from the current locations of the
 * inputs.
 */
final class Messages {
  private final long attempt;
  private final Holdings holdings;
  private int nextTask;

  Messages(long attempt, Holdings holdings, int firstTask) {
    this.attempt = attempt;
    this.holdings = holdings;
    this.nextTask = firstTask;
  }

  /** The stage message for the tasks that share this scheme and read these exchanges. */
  Stage stage(StageRun run, Optional<Scheme> cuts, Map<Integer, Integer> exchanges) {
    Map<String, Stage.Shape> tables = new HashMap<>();
    run.plan()
        .nodes()
        .forEach(
            node -> {
              if (node.operator() instanceof TableScan scan) {
                Table table = holdings.manifest(scan.scan().table()).table();
                tables.put(table.name(), new Stage.Shape(table.fields(), table.layout()));
              }
            });
    Map<Integer, List<Piece>> senders = new HashMap<>();
    exchanges.forEach(
        (node, held) ->
            senders.put(
                node,
                holdings.pieces(held).stream()
                    .filter(piece -> piece.measure().rows() > 0)
                    .map(Piece::asSender)
                    .toList()));
    return new Stage(attempt, run.id(), run.planAsSent(), cuts, tables, senders, run.sampling());
  }

  Task task(SlotRun run, WorkerId worker, Homes homes) {
    Map<Integer, Source> sources = new HashMap<>();
    run.slot().feeds().forEach((node, feed) -> sources.put(node, feed.source(holdings)));
    List<Destination> destinations =
        run.stage().plan().operator() instanceof TableWrite write
            ? homes.destinations(
                write,
                run.stage().slots(),
                run.index(),
                worker,
                holdings::isUsable,
                isRecomputable(write))
            : List.of();
    return new Task(nextTask++, worker, run.slot().partition(), sources, destinations);
  }

  /**
   * Whether a write's rows come from published tables that outlive it. Those of a COPY or of VALUES
   * do not, and nor do those that replace the table which they were read from.
   */
  private boolean isRecomputable(TableWrite write) {
    return !holdings.manifests().isEmpty()
        && holdings.manifests().stream()
            .allMatch(
                input ->
                    !input.table().name().equals(write.write().table())
                        && input.files().stream()
                            .limit(1)
                            .noneMatch(file -> file.id().attempt() == attempt));
  }

  /** The id of the materialized output that each exchange of these tasks reads, by node number. */
  static Map<Integer, Integer> exchanges(Collection<SlotRun> runs) {
    Map<Integer, Integer> exchanges = new TreeMap<>();
    for (SlotRun run : runs) {
      run.slot()
          .feeds()
          .forEach(
              (node, feed) -> {
                if (feed instanceof Feed.Senders(int held)) {
                  exchanges.put(node, held);
                }
              });
    }
    return exchanges;
  }
}
