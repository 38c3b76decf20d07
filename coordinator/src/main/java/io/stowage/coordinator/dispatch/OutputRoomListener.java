package io.stowage.coordinator.dispatch;

import io.stowage.model.table.WorkerId;
import java.util.Map;
import java.util.OptionalLong;

/** May make room for a table's files that the disks have refused, once it knows their size. */
public interface OutputRoomListener {
  /** The most that could be made to fit on one worker. Empty if measuring is of no use. */
  OptionalLong mostBytesWorthMeasuring();

  /**
   * Of the files that are not yet stored, {@code bytes} is the size of one copy, and {@code
   * byWorker} that of all copies.
   */
  void measured(long bytes, Map<WorkerId, Long> byWorker);
}
