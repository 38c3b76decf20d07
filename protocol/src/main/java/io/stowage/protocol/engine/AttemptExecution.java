package io.stowage.protocol.engine;

import io.stowage.model.error.StowageException;
import io.stowage.model.stage.Stage;
import io.stowage.model.stage.Task;
import io.stowage.model.stage.TaskOutput;
import io.stowage.model.table.DataFile;
import io.stowage.model.table.Field;
import io.stowage.model.table.WorkerId;
import io.stowage.model.type.DataType;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Runs the tasks of one attempt on the workers. A future completes normally even if a worker fails:
 * the failure is then reported as a {@link TaskFault}. Cancelling a future stops its work.
 */
public interface AttemptExecution extends AutoCloseable {

  /**
   * Runs tasks that are all for one worker, in one message. Several calls may name the same stage
   * id, with different cuts. A task that writes is done when each of its files is synced on its own
   * worker and one other; it never waits for a third.
   *
   * @return one outcome for each task, in order
   */
  CompletableFuture<List<TaskOutcome>> run(Stage stage, List<Task> tasks);

  /**
   * Has a worker parse a chunk into unsynced files of an unpartitioned table with these fields,
   * which only this attempt reads and which are gone when it closes.
   *
   * @param task a fresh task id, which names the files
   */
  CompletableFuture<TaskOutcome> load(
      WorkerId worker, int task, List<Field> fields, CopyInputChunk chunk);

  /**
   * Returns the rows of a materialized task output, in order and encoded for a client. It reads
   * ahead by a bounded amount, and throws a {@link StowageException} rather than return too few
   * rows.
   */
  Stream<EncodedResultRows> read(TaskOutput output, List<DataType> types, ResultRowFormat form);

  /** Has a worker that holds a file copy it to another; false if either fails. */
  CompletableFuture<Boolean> copy(DataFile file, WorkerId from, WorkerId to);

  /** Whether a worker has read all of its replica of a file just now, and found it intact. */
  CompletableFuture<Boolean> verify(DataFile file, WorkerId holder);

  /** As {@link io.stowage.protocol.link.WorkerApi#awaitCopies}. A worker that fails has none. */
  CompletableFuture<List<DataFile>> awaitCopies(WorkerId writer, long other, List<Integer> tasks);

  /** Whether a worker answers. */
  CompletableFuture<Boolean> ping(WorkerId worker);

  /** As {@link io.stowage.protocol.link.WorkerApi#surrender}. A worker that fails gives nothing. */
  CompletableFuture<SurrenderedTasks> surrender(WorkerId worker, List<Integer> tasks, int atLeast);

  /** As {@link io.stowage.protocol.link.WorkerApi#redirect}, without waiting. */
  void redirect(WorkerId worker, Redirection news);

  /** Stops a worker's tasks of an earlier attempt at this job, and lists those that had started. */
  CompletableFuture<List<StartedTasks>> stopOrphan(WorkerId worker, long former);

  /** Makes outputs of that attempt this one's, and names those for which that has succeeded. */
  CompletableFuture<List<Integer>> adopt(WorkerId worker, long former, List<Integer> tasks);

  ClusterLoad clusterLoad();

  /** Frees task outputs that nothing will read again, without waiting. */
  void release(List<TaskOutput> outputs);

  /** Says that these outputs are needed only after a fault, so they may go when room is short. */
  void retire(List<TaskOutput> outputs);

  /**
   * Every file written, with all its holders, once the copies still under way have ended. No task
   * may run, and no task output be read, after this.
   */
  CompletableFuture<List<DataFile>> finishCopies();

  /** Stops every task and frees every task output, without waiting. Copies under way go on. */
  @Override
  void close();
}
