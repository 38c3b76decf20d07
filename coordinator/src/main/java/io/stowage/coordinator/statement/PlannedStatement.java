package io.stowage.coordinator.statement;

import io.stowage.catalog.job.JobReadWriteSet;
import io.stowage.coordinator.admission.JobDemand;
import io.stowage.coordinator.catalogclient.PinnedInputs;
import io.stowage.coordinator.external.ClosedFileErrors;
import io.stowage.model.error.StowageException;
import io.stowage.sql.statement.SqlStatement;
import java.util.List;
import java.util.Optional;

/**
 * A statement that has been planned against one state of the catalog.
 *
 * @param files those that its inputs must list
 * @param claim present if it should wait for other writers of its target, rather than race them
 */
public record PlannedStatement(
    JobReadWriteSet readWriteSet,
    JobDemand demand,
    PinnedInputs.Selector files,
    Optional<WriterClaim> claim,
    Body body) {
  PlannedStatement(
      JobReadWriteSet readWriteSet, JobDemand demand, PinnedInputs.Selector files, Body body) {
    this(readWriteSet, demand, files, Optional.empty(), body);
  }

  PlannedStatement(JobReadWriteSet readWriteSet, JobDemand demand, Body body) {
    this(readWriteSet, demand, PinnedInputs.Selector.ALL, body);
  }

  /** A statement that is planned only as it runs, and so has no estimate. */
  PlannedStatement(JobReadWriteSet readWriteSet, Body body) {
    this(readWriteSet, JobDemand.NONE, body);
  }

  /** What runs once Begin has verified the plan's assumptions. It publishes nothing itself. */
  public interface Body {
    AttemptResult run(AttemptContext attemptContext) throws InterruptedException;
  }

  /** The same, with Begin verifying the views that it was made from, and recording all it reads. */
  public PlannedStatement madeFrom(PlanningSnapshot snapshot, SqlStatement statement) {
    JobReadWriteSet all =
        readWriteSet
            .through(snapshot.views())
            .reading(snapshot.unpinnedSources(statement), snapshot.filtersHiddenRows().get());
    return new PlannedStatement(all, demand, files, claim, body);
  }

  /** The same, for a result that tells of these places, whether or not any task scans them. */
  public PlannedStatement readingOutside(List<String> sources, ClosedFileErrors closed) {
    return sources.isEmpty() || isProvisional()
        ? this
        : new PlannedStatement(
            readWriteSet,
            demand,
            files,
            claim,
            attemptContext -> {
              attemptContext.noteOutsideSources(sources);
              try {
                return body.run(attemptContext);
              } catch (StowageException e) {
                throw closed.screen(e);
              }
            });
  }

  /**
   * Whether it only says what Begin must pin, and is to be planned again with the system tables as
   * they are at that moment.
   */
  public boolean isProvisional() {
    return body instanceof Provisional;
  }

  /** The same without its body, which holds the rows of system tables. */
  PlannedStatement provisional() {
    return new PlannedStatement(readWriteSet, demand, new Provisional());
  }

  private record Provisional() implements Body {
    @Override
    public AttemptResult run(AttemptContext attemptContext) {
      throw new IllegalStateException("a provisional plan cannot run");
    }
  }

  /** A statement that reads no table, and whose result is known already. */
  static PlannedStatement withKnownResult(Optional<String> target, AttemptResult result) {
    return new PlannedStatement(
        new JobReadWriteSet(List.of(), target), JobDemand.NONE, _ -> result);
  }
}
