package io.stowage.coordinator.lifecycle;

import io.stowage.coordinator.request.StatementCancellation;
import io.stowage.coordinator.request.StatementRequest;
import io.stowage.coordinator.statement.JobMetricsCollector;
import io.stowage.coordinator.systemtables.AuditArchivedException;
import io.stowage.coordinator.taskplanning.WorkersUnavailableException;
import io.stowage.model.access.Privilege;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.optimizer.OptimizerSettings;
import io.stowage.optimizer.PlannerMode;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Function;

/** Decides whether a job is tried again, when, and with what settings. */
final class JobRetryLoop {
  private static final System.Logger LOGGER = System.getLogger(JobRetryLoop.class.getName());

  /**
   * A race is lost only to a job that was published, so the system makes progress and a retry needs
   * no pause.
   */
  private static final int MOST_LOST_RACES = 64;

  /** After so many, a job asks whether it is only waiting for its turn behind older ones. */
  private static final int LOST_RACES_BEFORE_ASKING = MOST_LOST_RACES / 2;

  private static final int STALE_PLANS_BEFORE_DISTRUST = 2;

  private static final Duration FIRST_PAUSE = Duration.ofMillis(100);
  private static final Duration LONGEST_PAUSE = Duration.ofSeconds(2);

  private final StatementRequest request;
  private final JobMonitor monitor;
  private final JobMetricsCollector metrics;
  private final StatementCancellation cancellation;
  private final BooleanSupplier isBehindOlderWriter;
  private final RetryBackoff outage;
  private OptimizerSettings settings;
  private int lostRaces;
  private int stalePlans;

  JobRetryLoop(
      StatementRequest request,
      Duration patience,
      JobMonitor monitor,
      StatementCancellation cancellation,
      BooleanSupplier isBehindOlderWriter) {
    this.isBehindOlderWriter = isBehindOlderWriter;
    this.request = request;
    this.monitor = monitor;
    this.metrics = monitor.metrics();
    this.cancellation = cancellation;
    this.outage = new RetryBackoff(FIRST_PAUSE, LONGEST_PAUSE, patience);
    this.settings = request.jobSettings().optimizerSettings();
  }

  /** Makes attempts until one has a final outcome, or throws the reason for giving up. */
  AttemptOutcome.Final run(Function<OptimizerSettings, AttemptOutcome> attempt) {
    while (true) {
      cancellation.check();
      try {
        switch (attempt.apply(settings)) {
          case AttemptOutcome.Final last -> {
            return last;
          }
          case AttemptOutcome.StalePlan(List<String> tables) -> replan(tables);
          case AttemptOutcome.Requeued _ -> {}
          case AttemptOutcome.WriteConflict(String reason) -> {
            loseRace(reason);
            metrics.retried();
          }
        }
      } catch (WorkersUnavailableException e) {
        if (!monitor.waiting(
            () -> "workers: " + e.getMessage(), () -> outage.pauseUnlessExhausted(cancellation))) {
          throw e;
        }
        monitor.log("is tried again: " + e.getMessage());
        // What is missing may be a file of a second layout, and no job waits for one of those.
        settings = settings.withSecondLayouts(false);
        metrics.retried();
      } catch (AuditArchivedException _) {
        replan(List.of(Privilege.AUDIT));
      } catch (StowageException e) {
        if (e.state() == SqlState.FALSE_FILE_CLAIM && settings.trustContents()) {
          LOGGER.log(
              System.Logger.Level.WARNING,
              "planning a job again, because its files are not as they claim");
          settings = settings.distrustingContents();
          metrics.replanned();
        } else if (e.state() == SqlState.INTERNAL_ERROR) {
          fallBack(e);
        } else {
          throw e;
        }
      } catch (StackOverflowError e) {
        throw new StowageException(
            SqlState.STATEMENT_TOO_COMPLEX,
            "the statement is nested too deeply to plan; break it into several jobs",
            e);
      } catch (OutOfMemoryError e) {
        throw new StowageException(
            SqlState.OUT_OF_MEMORY,
            "the coordinator ran out of memory; try again, or give it a larger heap",
            e);
      } catch (RuntimeException | AssertionError e) {
        fallBack(
            new StowageException(
                SqlState.INTERNAL_ERROR,
                "a fault in Stowage stopped the job, and is in the coordinator's log: " + e,
                e));
      }
    }
  }

  private void replan(List<String> tables) {
    loseRace("%s changed after the job was planned".formatted(String.join(" and ", tables)));
    metrics.replanned();
    if (++stalePlans >= STALE_PLANS_BEFORE_DISTRUST) {
      settings = settings.distrustingContents();
    }
  }

  private void loseRace(String reason) {
    if (++lostRaces == LOST_RACES_BEFORE_ASKING && isBehindOlderWriter.getAsBoolean()) {
      lostRaces = 0;
    } else if (lostRaces > MOST_LOST_RACES) {
      throw new StowageException(
          SqlState.SERIALIZATION_FAILURE,
          "%s, and the job has now lost %d races with other writers; send it again when its tables change less often"
              .formatted(reason, MOST_LOST_RACES));
    }
    monitor.log("is tried again: " + reason);
  }

  /**
   * Handles an internal error, such as a plan that the checker rejects, by retrying with the naive
   * plan, which relies on the fewest optimizations.
   */
  private void fallBack(StowageException fault) {
    LOGGER.log(
        System.Logger.Level.ERROR,
        "BUG with planner %s in a %s; system.jobs has its text"
            .formatted(settings.planner(), request.statement().getClass().getSimpleName()),
        fault);
    if (settings.planner() == PlannerMode.NAIVE) {
      throw fault;
    }
    settings = settings.with(PlannerMode.NAIVE);
    monitor.log("is tried again with the naive plan, after an internal error");
    metrics.fellBack("the naive plan was run after an internal error: " + fault.getMessage());
  }
}
