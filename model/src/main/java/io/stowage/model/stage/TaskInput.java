package io.stowage.model.stage;

import io.stowage.model.external.ExternalSource;
import io.stowage.model.external.ExternalSplit;
import io.stowage.model.table.DataFile;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;

/** What one leaf of a stage reads in one task. */
public sealed interface TaskInput {
  /**
   * The input of a table scan: files that the task's worker holds, perhaps none. The task reads the
   * same portion of the row groups of each file. A write of deletion vectors is given its files in
   * the same way.
   *
   * @param firstRowIds one for each file if row ids are needed, and otherwise none
   * @param keysOf if present, the portion is instead one of the values of the first sort key, as
   *     the largest file of the scan with this node number divides them
   */
  record Files(List<DataFile> files, Portion portion, List<Long> firstRowIds, OptionalInt keysOf)
      implements TaskInput {
    public Files {
      files = List.copyOf(files);
      firstRowIds = List.copyOf(firstRowIds);
    }

    public Files(List<DataFile> files, Portion portion) {
      this(files, portion, List.of(), OptionalInt.empty());
    }

    public Files(List<DataFile> files) {
      this(files, Portion.WHOLE);
    }

    /** The row groups to read of each file. */
    public Portion rowGroups() {
      return keysOf.isPresent() ? Portion.WHOLE : portion;
    }
  }

  /**
   * The input of a materialized scan (task outputs on this task's worker) or of an aligning
   * exchange (task outputs on any worker). If an output extends beyond the task's interval, only
   * the rows inside are read, using the keys of the materialized scan's distribution.
   */
  record TaskOutputs(List<TaskOutput> outputs) implements TaskInput {
    public TaskOutputs {
      outputs = List.copyOf(outputs);
    }
  }

  /** The input of a scan of an external table, which any worker can read. */
  record External(ExternalSource source, List<ExternalSplit> splits) implements TaskInput {
    public External {
      splits = List.copyOf(splits);
    }
  }

  /** The input of a series or of VALUES: the {@code index}-th of {@code count} equal portions. */
  record Portion(int index, int count) implements TaskInput {
    public static final Portion WHOLE = new Portion(0, 1);

    /** What comes before this portion of a list. */
    public <T> List<T> before(List<T> all) {
      return all.subList(0, (int) ((long) all.size() * index / count));
    }

    /** This portion of a list. It may be empty. */
    public <T> List<T> of(List<T> all) {
      long size = all.size();
      return all.subList((int) (size * index / count), (int) (size * (index + 1) / count));
    }
  }

  /**
   * The input of any other exchange: the rows that its senders have for this task.
   *
   * @param own the senders, if they differ from those that the stage lists
   * @param inTransit whether the task is a relay. Rows count as shuffled only once, at their final
   *     receiver, so what a relay fetches counts only as wire bytes.
   */
  record Senders(Optional<List<TaskOutput>> own, boolean inTransit) implements TaskInput {
    public static final Senders OF_STAGE = new Senders(Optional.empty(), false);
  }
}
