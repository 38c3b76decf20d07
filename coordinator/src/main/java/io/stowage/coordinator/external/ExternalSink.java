package io.stowage.coordinator.external;

import io.stowage.model.external.ExternalOutput;
import io.stowage.model.external.WrittenObject;
import java.util.List;

/** Where one attempt writes its rows outside the cluster, and how it publishes them. */
public interface ExternalSink {
  /** What the task with this position in the last stage writes, however often it is run. */
  ExternalOutput outputOf(int task);

  /** Publishes the files of one run of each task, which are in the order of the tasks. */
  void commit(List<WrittenObject> objects);

  /** Frees whatever has been written and not published. It is called after a commit too. */
  void discardPending();
}
