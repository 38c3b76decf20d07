package io.stowage.coordinator.adaptive;

import io.stowage.catalog.job.TableChange;
import io.stowage.model.external.WrittenObject;
import io.stowage.model.stage.TaskOutput;
import io.stowage.model.table.Field;
import java.util.List;

/** The output of a plan that has run. */
public sealed interface ExecutedPlanOutput {
  /** A query's result, still on the workers. Its rows are in the order of the task outputs. */
  record Rows(List<Field> fields, List<TaskOutput> taskOutputs, Recovery recovery)
      implements ExecutedPlanOutput {
    public long count() {
      return taskOutputs.stream().mapToLong(output -> output.measure().rows()).sum();
    }
  }

  /** Computes the outputs of a result again, for as long as its attempt is open. */
  interface Recovery {
    /** Returns a replacement for the output at this position, which its worker did not deliver. */
    TaskOutput replace(int position, TaskOutput lost) throws InterruptedException;
  }

  /** Files outside the cluster, in the order of their tasks and not yet published. */
  record ExternalFiles(List<WrittenObject> objects) implements ExecutedPlanOutput {}

  /** A table's files, synced on two machines but not yet published. */
  record Files(TableChange.TableContents contents) implements ExecutedPlanOutput {}
}
