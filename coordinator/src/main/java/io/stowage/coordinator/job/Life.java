package io.stowage.coordinator.job;

import io.stowage.catalog.job.Failure;
import io.stowage.catalog.job.Figures;
import io.stowage.catalog.job.Job;
import io.stowage.catalog.reply.Beginning;
import io.stowage.coordinator.admission.Gate;
import io.stowage.coordinator.admission.Room;
import io.stowage.coordinator.copy.Spool;
import io.stowage.coordinator.order.Cancellation;
import io.stowage.coordinator.order.Order;
import io.stowage.coordinator.system.LargeReads;
import io.stowage.coordinator.tiling.Unavailable;
import io.stowage.coordinator.work.Answer;
import io.stowage.coordinator.work.Harvest;
import io.stowage.coordinator.work.Site;
import io.stowage.coordinator.work.Tally;
import io.stowage.coordinator.work.Work;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.limit.TempQuota;
import io.stowage.optimizer.Settings;
import io.stowage.protocol.engine.Engine;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * Takes one job from the admission queue to its outcome. Each attempt plans the statement, claims
 * memory, begins in the catalog, runs the plan, and then commits the output or streams the rows.
 */
final class Life {
  private final Office office;
  private final Order order;
  private final Optional<Spool> input;
  private final Docket docket;
  private final Cancellation cancellation;
  private final Instant now;
  private final Runnable onDoubt;
  private final Tally tally;
  private final WorkerDeaths deaths = new WorkerDeaths();

  /** Whether a {@link Delivery} has taken the job over, and will end it. */
  private boolean delivering;

  /** {@code onDoubt} is called if the job is left unfinished because the catalog is unreachable. */
  Life(
      Office office,
      Order order,
      Optional<Spool> input,
      Docket docket,
      Cancellation cancellation,
      Instant now,
      Runnable onDoubt) {
    this.onDoubt = onDoubt;
    this.office = office;
    this.order = order;
    this.input = input;
    this.docket = docket;
    this.cancellation = cancellation;
    this.now = now;
    this.tally = new Tally(System::nanoTime, order.parsing());
  }

  /**
   * Waits for admission and runs the job. The ticket is released before the client reads any rows.
   */
  Step.Last live(Gate.Place place) {
    office.recalls().watch(docket, cancellation);
    try (place) {
      if (!place.mayRun()) {
        Optional<Job> first = place.isFarBack() ? docket.submitAtLeisure() : docket.submit();
        if (first.isPresent()) {
          return new Step.Settled(first.get());
        }
        cancellation.during(place::await);
      }
      tally.admitted();
      return new Retries(order, office.patience(), tally, cancellation).run(this::attempt);
    } catch (Silence e) {
      onDoubt.run();
      throw e;
    } catch (StowageException e) {
      return fail(e);
    } finally {
      if (!delivering) {
        office.recalls().forget(docket);
      }
    }
  }

  /**
   * Records the error and throws it. If the job already has another outcome, returns that instead.
   */
  Step.Last fail(StowageException error) {
    StowageException definite = definite(error);
    Job job = end(() -> docket.abort(definite, tally.figures(0, 0)));
    if (job.failure().equals(Optional.of(Failure.of(definite)))) {
      throw definite;
    }
    return new Step.Settled(job);
  }

  /**
   * Changes the SQLSTATE of an error that clients would take for an unknown outcome, such as a
   * broken connection to a worker, since this job is known to have published nothing.
   */
  static StowageException definite(StowageException error) {
    boolean soundsUnknown = error.state().code().matches("08...|57P0.|40003");
    return soundsUnknown
        ? new StowageException(
            SqlState.IO_ERROR, error.getMessage() + "; nothing was published", error)
        : error;
  }

  private Step attempt(Settings settings) {
    try (LargeReads.Reader reader = office.largeReads().newReader()) {
      return attempt(settings, reader);
    }
  }

  private Step attempt(Settings settings, LargeReads.Reader reader) {
    if (deaths.needIsolation() || docket.isSuspect()) {
      Optional<Job> settled = docket.awaitIsolation(cancellation);
      if (settled.isPresent()) {
        return new Step.Settled(settled.get());
      }
      deaths.noteIsolation();
    }
    Work work;
    try {
      work = cancellation.polled(() -> office.prepare(order, input, now, settings, tally, reader));
    } catch (Unavailable e) {
      // Record the job before it waits for workers: its key may have an outcome already.
      return new Step.Settled(docket.submit().orElseThrow(() -> e));
    }
    // Other jobs may wait for a second attempt to commit, so it must not wait for their memory.
    try (Room.Claim memory =
        docket.hasBegun()
            ? office.room().seize(work.footprint())
            : office.room().claim(work.footprint())) {
      if (!memory.isGranted()) {
        Optional<Job> first = docket.submit();
        if (first.isPresent()) {
          return new Step.Settled(first.get());
        }
        tally.queueing(() -> cancellation.during(memory::await));
      }
      return begin(work);
    }
  }

  private Step begin(Work work) {
    return switch (docket.begin(work.intent())) {
      case Beginning.Begun begun -> run(work, begun);
      case Beginning.Stale(List<String> tables) -> new Step.Stale(tables);
      case Beginning.Superseded(Job job) -> new Step.Settled(job);
    };
  }

  private Step run(Work work, Beginning.Begun begun) {
    var _ = office.standing().topology(begun.topologyVersion());
    TempQuota quota = new TempQuota(order.terms().user().name(), begun.maxTempBytes());
    Engine engine = QuotaExecution.engine(office.engine(order.terms().engine()), () -> quota);
    Site site =
        office.site(
            deaths.watching(engine, office.standing()::topology),
            begun.attempt(),
            begun.inputs(),
            tally);
    try {
      Harvest harvest = cancellation.polled(() -> cancellation.during(() -> work.body().run(site)));
      if (harvest.change().isPresent()) {
        return new Publishing(office, docket, site, tally, cancellation)
            .publish(harvest.change().get(), Delivery.atHand(harvest.answer()));
      }
      if (harvest.answer() instanceof Answer.None) {
        return new Step.Settled(docket.finish(tally.figures()));
      }
      delivering = true;
      return new Step.Delivering(
          new Delivery(order.statement(), harvest.answer(), site, cancellation, this::delivered));
    } catch (Unavailable e) {
      if (deaths.crashedInIsolation()) {
        docket.reportCrash(begun.attempt());
      }
      if (deaths.endAttempt()) {
        return new Step.Suspected();
      }
      throw e;
    } finally {
      office.reports().damaged(site);
      if (!delivering) {
        site.close();
      }
    }
  }

  private Job end(Supplier<Job> command) {
    try {
      return command.get();
    } catch (Silence e) {
      onDoubt.run();
      throw e;
    }
  }

  private void delivered(Delivery.Sent sent) {
    office.recalls().forget(docket);
    Figures figures = tally.figures(sent.rows(), sent.bytes());
    Job job =
        end(
            () ->
                sent.failure()
                    .map(error -> docket.abort(error, figures))
                    .orElseGet(() -> docket.finish(figures)));
    // The rows are right even if the job was taken over while they were sent.
    job.failure()
        .filter(failure -> failure.state() == SqlState.QUERY_CANCELED)
        .ifPresent(
            failure -> {
              throw failure.toException();
            });
  }
}
