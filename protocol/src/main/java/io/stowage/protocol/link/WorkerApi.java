package io.stowage.protocol.link;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.stage.Stage;
import io.stowage.model.stage.Task;
import io.stowage.model.table.DataFile;
import io.stowage.model.table.Field;
import io.stowage.model.table.FileId;
import io.stowage.model.table.WorkerId;
import io.stowage.protocol.engine.AttemptExecution;
import io.stowage.protocol.engine.CopyInputChunk;
import io.stowage.protocol.engine.Redirection;
import io.stowage.protocol.engine.ResultRowFormat;
import io.stowage.protocol.engine.StartedTasks;
import io.stowage.protocol.engine.SurrenderedTasks;
import io.stowage.protocol.engine.TaskFault;
import io.stowage.protocol.engine.TaskOutcome;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * The calls that can be made to a worker, in this process or over the network. No method throws. A
 * future fails with a {@link StowageException}, whose state is CONNECTION_FAILURE if the worker
 * gave no answer.
 */
public interface WorkerApi {
  /** How long a worker keeps an attempt of which it hears nothing. */
  Duration LEASE = Duration.ofSeconds(60);

  /** One outcome for each task, in order. Cancelling the future stops them. */
  CompletableFuture<List<TaskOutcome>> run(Stage stage, List<Task> tasks);

  /** As {@link AttemptExecution#load}. */
  CompletableFuture<TaskOutcome> load(
      long attempt, int task, List<Field> fields, CopyInputChunk chunk);

  /**
   * Partitions materialized task outputs, unless that has been done, and returns the size and first
   * blocks of each requested shuffle partition.
   */
  CompletableFuture<List<ShufflePartitionData>> open(OpenShuffleRequest request);

  /**
   * Fetches the blocks of a shuffle partition that did not come with the response to {@link #open}.
   */
  CompletableFuture<List<ByteBuffer>> fetch(ShuffleBlockRange range);

  /** Reads a page of a materialized task output. An output that has rows has a page 0. */
  CompletableFuture<ResultPage> read(long attempt, int task, int page, ResultRowFormat form);

  /**
   * Receives a chunk of replicas. Every file that this chunk completes is synced when the future
   * completes.
   */
  CompletableFuture<Void> store(FileTransferChunk fileTransferChunk);

  /**
   * Makes replicas by running their tasks again, and returns an outcome for each, in order. It may
   * outlast the attempt. Cancelling the future stops it.
   */
  CompletableFuture<List<ComputedCopyOutcome>> computeCopies(ComputeCopiesRequest request);

  /**
   * Copies files to another worker, which syncs them. The result is the fault, if that failed.
   * Cancelling the future stops the copy.
   */
  CompletableFuture<Optional<TaskFault>> copy(
      List<DataFile> files, WorkerId to, TransferPriority priority);

  /** Reads whole files, and names those that are missing or damaged. The others are synced. */
  CompletableFuture<List<FileId>> verify(List<DataFile> files);

  /**
   * Returns the files of these tasks, once their replication has ended. Tasks whose reports already
   * listed all holders are left out. It also does what {@link #end} does, and may be called after
   * that.
   */
  CompletableFuture<List<DataFile>> finishCopies(long attempt, List<Integer> tasks);

  /** As {@link #finishCopies}, for anybody who reads the files. It does not end the attempt. */
  default CompletableFuture<List<DataFile>> awaitCopies(long attempt, List<Integer> tasks) {
    return CompletableFuture.completedFuture(List.of());
  }

  /** Frees the outputs of these tasks. */
  CompletableFuture<Void> release(long attempt, List<Integer> tasks);

  /**
   * Keeps the outputs of these tasks only while there is room. A reader of one that is gone fails
   * with {@link TaskFault.OutputDropped}.
   */
  CompletableFuture<Void> retire(long attempt, List<Integer> tasks);

  /**
   * Gives up the last of these tasks that have not started: a quarter of them, or {@code atLeast}
   * if there are so many. Their outcomes will be {@link TaskFault.Surrendered}.
   */
  CompletableFuture<SurrenderedTasks> surrender(long attempt, List<Integer> tasks, int atLeast);

  /** Tells running tasks where their input is now. It may overtake the message that starts them. */
  CompletableFuture<Void> redirect(long attempt, Redirection news);

  /**
   * Stops the tasks of an attempt that has lost its coordinator, and lists all that had started.
   */
  CompletableFuture<List<StartedTasks>> stopOrphan(long attempt);

  /** Moves these tasks' outputs to a later attempt, and names those that were still there. */
  CompletableFuture<List<Integer>> adopt(long former, List<Integer> tasks, long attempt);

  /** Starts the {@link #LEASE} of these attempts afresh. With none, this is a ping. */
  CompletableFuture<Void> renew(List<Long> attempts);

  /** Has the worker ping these others, and fails unless all of them answer. */
  default CompletableFuture<Void> reach(List<WorkerId> peers) {
    return CompletableFuture.failedFuture(
        new StowageException(SqlState.FEATURE_NOT_SUPPORTED, "this worker calls no others"));
  }

  /** Stops and frees all of an attempt, and refuses whatever comes for it later. */
  CompletableFuture<Void> end(long attempt);
}
