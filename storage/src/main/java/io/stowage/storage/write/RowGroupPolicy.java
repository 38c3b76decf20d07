package io.stowage.storage.write;

import io.stowage.columns.codec.CodingLevel;
import java.util.Iterator;
import java.util.function.Supplier;

/** Decides how large the row groups of one file may get, and how hard they are encoded. */
sealed interface RowGroupPolicy {
  /** The most rows, and the level, of the next row group. */
  FileRecipe.RowGroup next();

  /** Whether a row group that holds this much memory ends before it has its rows. */
  boolean endsAt(long bytes);

  /**
   * Makes row groups so large that an ordinary column takes a megabyte of each, which a hard disk
   * reads in about the time of a seek.
   */
  record Large(Supplier<CodingLevel> level) implements RowGroupPolicy {
    private static final int ROWS = 1 << 20;
    private static final int BYTES = 24 << 20;

    @Override
    public FileRecipe.RowGroup next() {
      return new FileRecipe.RowGroup(ROWS, level.get());
    }

    @Override
    public boolean endsAt(long bytes) {
      return bytes >= BYTES;
    }
  }

  /** Follows a {@link FileRecipe}. */
  record Recorded(Iterator<FileRecipe.RowGroup> groups) implements RowGroupPolicy {
    @Override
    public FileRecipe.RowGroup next() {
      return groups.next();
    }

    @Override
    public boolean endsAt(long bytes) {
      return false;
    }
  }
}
