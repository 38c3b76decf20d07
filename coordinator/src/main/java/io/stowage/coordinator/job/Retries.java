package io.stowage.coordinator.job;

import io.stowage.coordinator.order.Cancellation;
import io.stowage.coordinator.order.Order;
import io.stowage.coordinator.tiling.Unavailable;
import io.stowage.coordinator.work.Tally;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.optimizer.Planner;
import io.stowage.optimizer.Settings;
import java.time.Duration;
import java.util.List;
import java.util.function.Function;

/** Decides whether a job is tried again, when, and with what settings. */
final class Retries {
  private static final System.Logger LOGGER = System.getLogger(Retries.class.getName());

  /**
   * A race is lost only to a job that was published, so the system makes progress and a retry needs
   * no pause.
   */
  private static final int MOST_LOST_RACES = 64;

  private static final int STALE_PLANS_BEFORE_DISTRUST = 2;
  private static final Duration FIRST_PAUSE = Duration.ofMillis(100);
  private static final Duration LONGEST_PAUSE = Duration.ofSeconds(2);

  private final Order order;
  private final Tally tally;
  private final Cancellation cancellation;
  private final Backoff outage;
  private Settings settings;
  private int lostRaces;
  private int stalePlans;

  Retries(Order order, Duration patience, Tally tally, Cancellation cancellation) {
    this.order = order;
    this.tally = tally;
    this.cancellation = cancellation;
    this.outage = new Backoff(FIRST_PAUSE, LONGEST_PAUSE, patience);
    this.settings = order.terms().settings();
  }

  /** Makes attempts until one has a final outcome, or throws the reason for giving up. */
  Step.Last run(Function<Settings, Step> attempt) {
    while (true) {
      cancellation.check();
      try {
        switch (attempt.apply(settings)) {
          case Step.Last last -> {
            return last;
          }
          case Step.Stale(List<String> tables) -> replan(tables);
          case Step.Suspected _ -> tally.retried();
          case Step.Overtaken(String reason) -> {
            loseRace(reason);
            tally.retried();
          }
        }
      } catch (Unavailable e) {
        if (!outage.pause(cancellation)) {
          throw e;
        }
        tally.retried();
      } catch (StowageException e) {
        if (e.state() != SqlState.INTERNAL_ERROR) {
          throw e;
        }
        fallBack(e);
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
    tally.replanned();
    if (++stalePlans >= STALE_PLANS_BEFORE_DISTRUST) {
      settings = settings.distrustingContents();
    }
  }

  private void loseRace(String reason) {
    if (++lostRaces > MOST_LOST_RACES) {
      throw new StowageException(
          SqlState.SERIALIZATION_FAILURE,
          "%s, and the job has now lost %d races with other writers; send it again when its tables change less often"
              .formatted(reason, MOST_LOST_RACES));
    }
  }

  /**
   * Handles an internal error, such as a plan that the checker rejects, by retrying with the naive
   * plan, which relies on the fewest optimizations.
   */
  private void fallBack(StowageException fault) {
    LOGGER.log(
        System.Logger.Level.ERROR,
        "BUG with planner %s in: %s".formatted(settings.planner(), order.statement().text()),
        fault);
    if (settings.planner() == Planner.NAIVE) {
      throw fault;
    }
    settings = settings.with(Planner.NAIVE);
    tally.fellBack("the naive plan was run after an internal error: " + fault.getMessage());
  }
}
