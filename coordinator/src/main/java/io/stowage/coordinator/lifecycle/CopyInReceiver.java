package io.stowage.coordinator.lifecycle;

import io.stowage.coordinator.copyin.CopyInputSpool;
import io.stowage.coordinator.reply.CommandTag;
import io.stowage.coordinator.reply.CopyInSink;
import io.stowage.coordinator.request.StatementCancellation;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import java.nio.ByteBuffer;
import java.util.function.Consumer;
import java.util.function.Function;

/** Collects the input of a COPY FROM, and then runs its job. */
final class CopyInReceiver implements CopyInSink {
  private final CopyInputSpool spool;
  private final Function<CopyInputSpool, CommandTag> job;
  private final Consumer<StowageException> onFailure;
  private final StatementCancellation cancellation;

  /** Whether the spool has been handed to the job, or deleted. */
  private boolean over;

  /** Exactly one of {@code job} and {@code onFailure} is called. */
  CopyInReceiver(
      CopyInputSpool spool,
      StatementCancellation cancellation,
      Function<CopyInputSpool, CommandTag> job,
      Consumer<StowageException> onFailure) {
    this.spool = spool;
    this.cancellation = cancellation;
    this.job = job;
    this.onFailure = onFailure;
  }

  @Override
  public void write(ByteBuffer bytes) {
    collect(() -> spool.write(bytes));
  }

  @Override
  public CommandTag finish() {
    collect(
        () -> {
          spool.seal();
          over = true;
        });
    try (spool) {
      return job.apply(spool);
    }
  }

  @Override
  public void close() {
    giveUp(cancellation.error().orElseGet(CopyInReceiver::incomplete));
  }

  private void collect(Runnable step) {
    try {
      cancellation.check();
      synchronized (this) {
        if (over) {
          throw incomplete();
        }
        step.run();
      }
    } catch (StowageException e) {
      giveUp(e);
      throw e;
    }
  }

  private void giveUp(StowageException reason) {
    synchronized (this) {
      if (over) {
        return;
      }
      over = true;
    }
    spool.close();
    onFailure.accept(reason);
  }

  private static StowageException incomplete() {
    return new StowageException(
        SqlState.QUERY_CANCELED,
        "COPY ended before its input was complete, and the table is as it was");
  }
}
