package io.stowage.model.table;

import java.util.Comparator;
import org.jspecify.annotations.Nullable;

/**
 * Names one immutable file, on whichever worker it is. Never reused.
 *
 * @param attempt the catalog-wide number of the attempt that wrote it, which tells whether an
 *     unpublished file may still be wanted
 * @param task the run of a task in that attempt
 * @param sequence counts the files of that task
 */
public record FileId(long attempt, int task, int sequence) implements Comparable<FileId> {
  private static final long SPREAD = 0x9E3779B97F4A7C15L;
  private static final Comparator<FileId> ORDER =
      Comparator.comparingLong(FileId::attempt)
          .thenComparingInt(FileId::task)
          .thenComparingInt(FileId::sequence);

  /** A record's own would give a million files some ten thousand hash codes. */
  @Override
  public int hashCode() {
    return Long.hashCode((((attempt * SPREAD) + task) * SPREAD + sequence) * SPREAD);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof FileId id
        && attempt == id.attempt
        && task == id.task
        && sequence == id.sequence;
  }

  @Override
  public int compareTo(FileId other) {
    return ORDER.compare(this, other);
  }

  @Override
  public String toString() {
    return attempt + "-" + task + "-" + sequence;
  }
}
