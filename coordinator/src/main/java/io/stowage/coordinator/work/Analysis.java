package io.stowage.coordinator.work;

import io.stowage.catalog.job.Figures;
import io.stowage.coordinator.run.Run;
import io.stowage.model.plan.PhysicalPlan;
import io.stowage.model.stage.Counters;
import io.stowage.model.table.Tables;
import io.stowage.model.type.Measure;
import io.stowage.optimizer.explain.Explanation;

/** The text of EXPLAIN ANALYZE: the plan as it was executed, with what was measured. */
final class Analysis {
  private Analysis() {}

  static String of(Run run, Tables tables) {
    Figures figures = run.figures();
    Counters counters = figures.counters();
    return new Explanation(run.plan(), tables).text(node -> measured(run, node)).stripTrailing()
        + "\nShuffled %,d bytes; the naive plan would shuffle at least %,d."
            .formatted(counters.shuffledBytes(), figures.naiveBytes())
        + "\nScanned %,d rows, sorted %,d and spilled %,d bytes."
            .formatted(counters.scannedRows(), counters.sortedRows(), counters.spilledBytes());
  }

  /** Bytes are counted only where the byte bound needs them. */
  private static String measured(Run run, PhysicalPlan node) {
    Measure measure = run.measured().get(node);
    if (measure == null) {
      return "";
    }
    return "%,d rows".formatted(measure.rows())
        + (measure.bytes() > 0 ? ", %,d bytes".formatted(measure.bytes()) : "");
  }
}
