package io.stowage.coordinator.external;

import io.stowage.catalog.job.Publication;
import io.stowage.model.external.ExternalOutput;
import io.stowage.model.external.WrittenObject;
import io.stowage.model.type.ScaleRange;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Where one attempt writes its rows outside the cluster, and how it publishes them. */
public interface ExternalSink {
  /**
   * The positions of the NUMERIC fields that wait for {@link #chooseScales}. All files of a write
   * must have the same DECIMAL types, or other readers would round them to those of the first.
   */
  List<Integer> fieldsWithoutScale();

  /** Takes the scales of those fields in all rows, before any task writes. */
  void chooseScales(Map<Integer, ScaleRange> measured);

  /** What the task with this position in the last stage writes, however often it is run. */
  ExternalOutput outputOf(int task);

  /**
   * Does all that comes before publishing, and that no reader can see. It takes the files of one
   * run of each task, in the order of the tasks. Empty if there is nothing to publish.
   */
  Optional<Publication> prepare(List<WrittenObject> objects);

  /**
   * Publishes what was prepared, once the catalog has recorded that. If it throws, only {@link
   * StartedPublication#settle} can tell what became of it. If it returns {@link
   * StartedPublication.Outcome#INTERRUPTED}, the job runs again.
   *
   * @param requireOwner throws if the job has been taken over or has ended
   * @param noteAppeared has the next {@code requireOwner} record {@link Publication#onceAppeared}
   */
  StartedPublication.Outcome publish(Runnable requireOwner, Runnable noteAppeared);

  /** Frees what was prepared, when it is certain that nobody will publish it. */
  void abandon();

  /** Frees what is still pending, unless settling needs it. It is called after publishing too. */
  void discardPending();
}
