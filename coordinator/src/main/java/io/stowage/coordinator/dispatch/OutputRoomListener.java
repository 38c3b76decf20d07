package io.stowage.coordinator.dispatch;

import io.stowage.model.table.WorkerId;
import java.util.Map;
import java.util.OptionalLong;

/** May make room for a table's files that the disks have refused, once it knows their size. */
public interface OutputRoomListener {
  /** The most that could be made to fit on one worker. Empty if measuring is of no use. */
  OptionalLong mostBytesWorthMeasuring();

  void measured(OutputSize size);

  /**
   * The room that writing an output takes.
   *
   * @param bytes one copy of the files that are not yet stored
   * @param unstored all copies of those
   * @param stored the copies of the other files, which stay until the next attempt has begun
   * @param temporary what temporary files take while the files are written
   */
  record OutputSize(
      long bytes,
      Map<WorkerId, Long> unstored,
      Map<WorkerId, Long> stored,
      Map<WorkerId, Long> temporary) {}
}
