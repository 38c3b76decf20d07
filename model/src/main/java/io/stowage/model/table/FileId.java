package io.stowage.model.table;

import java.util.Comparator;

/**
 * Names one immutable file, on whichever worker it is. Never reused.
 *
 * @param attempt the catalog-wide number of the attempt that wrote it, which tells whether an
 *     unpublished file may still be wanted
 * @param task the run of a task in that attempt
 * @param sequence counts the files of that task
 */
public record FileId(long attempt, int task, int sequence) implements Comparable<FileId> {
  private static final Comparator<FileId> ORDER =
      Comparator.comparingLong(FileId::attempt)
          .thenComparingInt(FileId::task)
          .thenComparingInt(FileId::sequence);

  @Override
  public int compareTo(FileId other) {
    return ORDER.compare(this, other);
  }

  @Override
  public String toString() {
    return attempt + "-" + task + "-" + sequence;
  }
}
