package io.stowage.model.stage;

import io.stowage.model.expr.Column;
import io.stowage.model.layout.Layout;
import io.stowage.model.layout.Scheme;
import io.stowage.model.limit.TempQuota;
import io.stowage.model.plan.MaterializedScan;
import io.stowage.model.plan.PhysicalPlan;
import io.stowage.model.scheduling.SchedulingClass;
import io.stowage.model.table.Field;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * A part of a job's plan that can run without waiting for any other: the input of each of its
 * exchanges is a {@link MaterializedScan} of a finished stage. Unless the stage writes a table,
 * each task's rows stay on its worker, not yet partitioned, as one {@link TaskOutput}. Nodes are
 * numbered as by {@link PhysicalPlan#nodes()}.
 *
 * @param attempt the catalog-wide number of the job's attempt
 * @param id the id of the stage's materialized output
 * @param cuts if the stage is partitioned, the scheme that gives each task its interval: the
 *     plan's, or a finer one. Every repartitioning exchange of the stage routes by it.
 * @param tables the fields and layout of each scanned table; the scan checks its files against them
 * @param senders for each exchange, by node, all task outputs that feed it, in order. Their
 *     intervals are omitted, since receivers do not need them.
 * @param sampling which keys of the output to sample, if any
 * @param tempQuota the quota that its spilled and materialized rows on disk count against
 */
public record Stage(
    long attempt,
    int id,
    PhysicalPlan plan,
    Optional<Scheme> cuts,
    Map<String, FieldsAndLayout> tables,
    Map<Integer, List<TaskOutput>> senders,
    Optional<Sampling> sampling,
    TempQuota tempQuota,
    SchedulingClass scheduling) {
  public Stage {
    tables = Map.copyOf(tables);
    senders = Map.copyOf(senders);
  }

  /** A stage whose temporary files are not limited. */
  public Stage(
      long attempt,
      int id,
      PhysicalPlan plan,
      Optional<Scheme> cuts,
      Map<String, FieldsAndLayout> tables,
      Map<Integer, List<TaskOutput>> senders,
      Optional<Sampling> sampling) {
    this(
        attempt,
        id,
        plan,
        cuts,
        tables,
        senders,
        sampling,
        TempQuota.UNLIMITED,
        SchedulingClass.DEFAULT);
  }

  public Stage under(TempQuota quota, SchedulingClass turn) {
    return new Stage(attempt, id, plan, cuts, tables, senders, sampling, quota, turn);
  }

  /** The fields and layout that a scan expects a table's files to have. */
  public record FieldsAndLayout(List<Field> fields, Layout layout) {}

  /**
   * Asks each task for the keys of up to {@code rows} rows, evenly spaced over its output.
   *
   * @param exchange the exchange that the keys are for
   */
  public record Sampling(List<Column> keys, int rows, Optional<PlannedExchange> exchange) {
    public Sampling(List<Column> keys, int rows) {
      this(keys, rows, Optional.empty());
    }
  }
}
