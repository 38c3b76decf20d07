package io.stowage.coordinator.statement;

import io.stowage.catalog.job.JobMetrics;
import io.stowage.coordinator.adaptive.ExecutedPlan;
import io.stowage.model.plan.PhysicalPlan;
import io.stowage.model.stage.TaskCounters;
import io.stowage.model.table.TableLookup;
import io.stowage.model.type.DataSize;
import io.stowage.optimizer.explain.PlanExplanation;

/** The text of EXPLAIN ANALYZE: the plan as it was executed, with what was measured. */
final class ExplainAnalyzeText {
  private ExplainAnalyzeText() {}

  static String of(ExecutedPlan executed, TableLookup tables) {
    JobMetrics jobMetrics = executed.metrics();
    TaskCounters counters = jobMetrics.counters();
    return new PlanExplanation(executed.plan(), tables)
            .text(node -> measured(executed, node))
            .stripTrailing()
        + "\nShuffled %,d bytes; the naive plan would shuffle at least %,d."
            .formatted(counters.shuffledBytes(), jobMetrics.naiveBytes())
        + "\nScanned %,d rows, sorted %,d and spilled %,d bytes."
            .formatted(counters.scannedRows(), counters.sortedRows(), counters.spilledBytes());
  }

  /** Bytes are counted only where the byte bound needs them. */
  private static String measured(ExecutedPlan executed, PhysicalPlan node) {
    DataSize measure = executed.measured().get(node);
    if (measure == null) {
      return "";
    }
    return "%,d rows".formatted(measure.rows())
        + (measure.bytes() > 0 ? ", %,d bytes".formatted(measure.bytes()) : "");
  }
}
