package io.stowage.model.stage;

import io.stowage.model.expr.Column;
import io.stowage.model.layout.Layout;
import io.stowage.model.layout.Scheme;
import io.stowage.model.limit.TempQuota;
import io.stowage.model.plan.HeldScan;
import io.stowage.model.plan.PhysicalPlan;
import io.stowage.model.table.Field;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * A part of a job's plan that runs without waiting for any other: the input of each of its
 * exchanges is a {@link HeldScan} of a finished stage. Unless it writes a table, each task's output
 * is held where it was produced, unrouted, as one {@link Piece}. Nodes are numbered as by {@link
 * PhysicalPlan#nodes()}.
 *
 * @param attempt the catalog-wide number of the job's attempt
 * @param id the id of the held output
 * @param cuts if the stage is partitioned, the scheme that gives each task its interval: the
 *     plan's, or a finer one. Every repartitioning exchange of the stage routes by it.
 * @param tables the fields and layout of each table that is scanned; its files must say the same
 * @param senders for each exchange, by node, all pieces of its input, in order. Their intervals are
 *     left open, since no receiver asks.
 * @param sampling which keys of the output to sample, if any
 * @param tempQuota what the rows that it spills and holds on disk count against
 */
public record Stage(
    long attempt,
    int id,
    PhysicalPlan plan,
    Optional<Scheme> cuts,
    Map<String, Shape> tables,
    Map<Integer, List<Piece>> senders,
    Optional<Sampling> sampling,
    TempQuota tempQuota) {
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
      Map<String, Shape> tables,
      Map<Integer, List<Piece>> senders,
      Optional<Sampling> sampling) {
    this(attempt, id, plan, cuts, tables, senders, sampling, TempQuota.UNLIMITED);
  }

  public Stage under(TempQuota quota) {
    return new Stage(attempt, id, plan, cuts, tables, senders, sampling, quota);
  }

  /** What a scan expects of a table's files. */
  public record Shape(List<Field> fields, Layout layout) {}

  /** Asks each task for the keys of up to {@code rows} rows, evenly spaced over its output. */
  public record Sampling(List<Column> keys, int rows) {}
}
