package io.stowage.protocol.link;

import io.stowage.model.error.StowageException;
import io.stowage.model.stage.Stage;
import io.stowage.model.stage.Task;
import io.stowage.model.table.DataFile;
import io.stowage.model.table.Field;
import io.stowage.model.table.FileId;
import io.stowage.model.table.WorkerId;
import io.stowage.protocol.engine.Execution;
import io.stowage.protocol.engine.Fault;
import io.stowage.protocol.engine.InputChunk;
import io.stowage.protocol.engine.RowForm;
import io.stowage.protocol.engine.TaskOutcome;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * One worker, near or far. No method throws. A future fails with a {@link StowageException}, whose
 * state is CONNECTION_FAILURE if the worker gave no answer.
 */
public interface WorkerLink {
  /** How long a worker keeps an attempt of which it hears nothing. */
  Duration LEASE = Duration.ofSeconds(60);

  /** One outcome for each task, in order. Cancelling the future stops them. */
  CompletableFuture<List<TaskOutcome>> run(Stage stage, List<Task> tasks);

  /** As {@link Execution#load}. */
  CompletableFuture<TaskOutcome> load(long attempt, int task, List<Field> fields, InputChunk chunk);

  /**
   * Arranges held pieces, unless that has been done, and describes each lane that was asked for.
   */
  CompletableFuture<List<Portion>> open(Opening opening);

  /** The blocks of a lane that did not come with its opening. */
  CompletableFuture<List<ByteBuffer>> fetch(BlockRange range);

  /** A page of a held piece. A piece that has rows has a page 0. */
  CompletableFuture<TextPage> read(long attempt, int task, int page, RowForm form);

  /** Takes in copies. Every file that this parcel completes is synced when the future is done. */
  CompletableFuture<Void> store(Parcel parcel);

  /** Copies files to another worker, which syncs them; or says why not. Cancelling stops it. */
  CompletableFuture<Optional<Fault>> copy(List<DataFile> files, WorkerId to, Priority priority);

  /** Reads whole files, and names those that are missing or damaged. */
  CompletableFuture<List<FileId>> verify(List<DataFile> files);

  /**
   * The files of these tasks, once their copies have ended. Tasks whose reports had the last word
   * already are left out. It also does what {@link #end} does, and may follow that.
   */
  CompletableFuture<List<DataFile>> finishCopies(long attempt, List<Integer> tasks);

  /** Frees the pieces of these tasks. */
  CompletableFuture<Void> release(long attempt, List<Integer> tasks);

  /** Starts the {@link #LEASE} of these attempts afresh. With none, this is a ping. */
  CompletableFuture<Void> renew(List<Long> attempts);

  /** Stops and frees all of an attempt, and refuses whatever comes for it later. */
  CompletableFuture<Void> end(long attempt);
}
