package io.stowage.coordinator.activity;

import io.stowage.catalog.node.RegisteredWorker;
import io.stowage.catalog.placement.ClusterTopology;
import io.stowage.coordinator.membership.WorkerLoadMonitor;
import io.stowage.model.table.WorkerId;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;

/**
 * The use of all workers' cores and links over the last twelve hours, as one coordinator has heard
 * it in their heartbeats. Each row averages the readings of ten seconds.
 */
public final class ClusterLoadHistory {
  private static final int READINGS_PER_ROW = 10;
  private static final int MOST_ROWS = 12 * 360;

  /**
   * The load of the workers that were up.
   *
   * @param linkPressure the average of their {@link NetworkLinkLoad#pressure}
   */
  public record Row(
      Instant at,
      long workers,
      long cores,
      double busyCores,
      double linkPressure,
      double sentBytesPerSecond) {}

  private final Deque<Row> rows = new ArrayDeque<>();
  private final List<Row> readings = new ArrayList<>();

  /** Takes a reading. This should be called once a second. */
  public synchronized void read(Instant now, ClusterTopology topology, WorkerLoadMonitor load) {
    List<WorkerId> workers = topology.up().stream().map(RegisteredWorker::id).toList();
    readings.add(
        new Row(
            now,
            workers.size(),
            topology.up().stream().mapToLong(worker -> worker.spec().cores()).sum(),
            workers.stream().mapToDouble(worker -> load.activity(worker).busyCores()).sum(),
            workers.stream()
                .mapToDouble(worker -> load.link(worker).pressure())
                .average()
                .orElse(0),
            workers.stream().mapToDouble(load::sentBytesPerSecond).sum()));
    if (readings.size() == READINGS_PER_ROW) {
      rows.add(average());
      readings.clear();
      if (rows.size() > MOST_ROWS) {
        rows.removeFirst();
      }
    }
  }

  /** Oldest first. The last row may average fewer readings than the others. */
  public synchronized List<Row> rows() {
    return Stream.concat(rows.stream(), readings.isEmpty() ? Stream.empty() : Stream.of(average()))
        .toList();
  }

  private Row average() {
    Row last = readings.getLast();
    return new Row(
        last.at(),
        last.workers(),
        last.cores(),
        average(Row::busyCores),
        average(Row::linkPressure),
        average(Row::sentBytesPerSecond));
  }

  private double average(ToDoubleFunction<Row> figure) {
    return readings.stream().mapToDouble(figure).average().orElseThrow();
  }
}
