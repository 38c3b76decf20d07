package io.stowage.bench.controlplane;

import com.google.common.collect.ContiguousSet;
import com.google.common.collect.Lists;
import io.stowage.model.table.FileId;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;

/** The ids of a stand-in's files, in 16 bytes each, since all stand-ins share one heap. */
final class StubFileSet {
  /** Attempt and name of each file, ascending. Most files come in that order. */
  private long[] ids = new long[64];

  private int files;

  synchronized void add(FileId file) {
    int found = positionOf(file);
    if (found < 0) {
      int at = -found - 1;
      if (2 * files == ids.length) {
        ids = Arrays.copyOf(ids, 2 * (files + files / 2));
      }
      System.arraycopy(ids, 2 * at, ids, 2 * at + 2, 2 * (files++ - at));
      ids[2 * at] = file.attempt();
      ids[2 * at + 1] = (long) file.task() << Integer.SIZE | file.sequence();
    }
  }

  synchronized void remove(FileId file) {
    int at = positionOf(file);
    if (at >= 0) {
      System.arraycopy(ids, 2 * at + 2, ids, 2 * at, 2 * (--files - at));
    }
  }

  synchronized boolean contains(FileId file) {
    return positionOf(file) >= 0;
  }

  synchronized List<FileId> list() {
    return List.copyOf(view());
  }

  private int positionOf(FileId file) {
    return Collections.binarySearch(view(), file);
  }

  private List<FileId> view() {
    return Lists.transform(
        ContiguousSet.closedOpen(0, files).asList(),
        at ->
            new FileId(
                ids[2 * at], (int) (ids[2 * at + 1] >> Integer.SIZE), (int) ids[2 * at + 1]));
  }
}
