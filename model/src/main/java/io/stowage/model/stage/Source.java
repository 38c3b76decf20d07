package io.stowage.model.stage;

import io.stowage.model.table.DataFile;
import java.util.List;
import java.util.Optional;

/** What one leaf of a stage reads in one task. */
public sealed interface Source {
  /**
   * For a table scan: files that the task's worker holds, perhaps none. The task reads the same
   * stretch of the row groups of each.
   */
  record Files(List<DataFile> files, Stretch stretch) implements Source {
    public Files {
      files = List.copyOf(files);
    }

    public Files(List<DataFile> files) {
      this(files, Stretch.WHOLE);
    }
  }

  /**
   * For a held scan: pieces on the task's worker. For an aligning exchange: pieces on any worker.
   * Of a piece that reaches beyond the task's interval, only the rows inside are read; the held
   * scan's distribution gives the keys.
   */
  record Pieces(List<Piece> pieces) implements Source {
    public Pieces {
      pieces = List.copyOf(pieces);
    }
  }

  /** For a series or for values: the {@code index}-th of {@code count} equal stretches. */
  record Stretch(int index, int count) implements Source {
    public static final Stretch WHOLE = new Stretch(0, 1);

    /** This stretch of a list. It may be empty. */
    public <T> List<T> of(List<T> all) {
      long size = all.size();
      return all.subList((int) (size * index / count), (int) (size * (index + 1) / count));
    }
  }

  /**
   * For any other exchange: what its senders have for this task.
   *
   * @param own the senders, if they are not the stage's
   * @param inTransit whether the task is a relay. Rows are delivered once, to their receiver, so
   *     what a relay takes in counts as wire bytes only.
   */
  record Senders(Optional<List<Piece>> own, boolean inTransit) implements Source {
    public static final Senders OF_STAGE = new Senders(Optional.empty(), false);
  }
}
