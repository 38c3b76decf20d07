package io.stowage.coordinator.job;

import io.stowage.catalog.client.Catalog;
import io.stowage.catalog.job.Figures;
import io.stowage.catalog.job.Job;
import io.stowage.catalog.job.Submission;
import io.stowage.catalog.placement.Topology;
import io.stowage.catalog.request.Query;
import io.stowage.coordinator.admission.Capacity;
import io.stowage.coordinator.admission.Demand;
import io.stowage.coordinator.admission.Gate;
import io.stowage.coordinator.admission.Room;
import io.stowage.coordinator.copy.Spool;
import io.stowage.coordinator.membership.View;
import io.stowage.coordinator.order.Backend;
import io.stowage.coordinator.order.Cancellation;
import io.stowage.coordinator.order.Order;
import io.stowage.coordinator.order.Submissions;
import io.stowage.coordinator.order.Terms;
import io.stowage.coordinator.reply.Reply;
import io.stowage.coordinator.reply.RowStream;
import io.stowage.coordinator.system.LargeReads;
import io.stowage.coordinator.work.Answer;
import io.stowage.coordinator.work.Tally;
import io.stowage.model.access.Decree;
import io.stowage.model.access.Principal;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.limit.TempSpace;
import io.stowage.model.type.DataType;
import io.stowage.protocol.disk.DiskCapacity;
import io.stowage.protocol.engine.Engine;
import io.stowage.sql.bind.Description;
import io.stowage.sql.statement.CopyOptions;
import io.stowage.sql.statement.Statement;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;

/**
 * A coordinator's entry point for statements. It turns each request into a job, and the job's
 * outcome into a reply.
 */
public final class Jobs implements Backend, AutoCloseable {
  private static final int MOST_LOOKUPS = 8;
  private static final int MOST_WAITING_LOOKUPS = 1000;
  private static final Duration LARGE_READ_PATIENCE = Duration.ofMinutes(1);

  private final InsistentCatalog catalog;
  private final Office office;
  private final Path spools;
  private final TempSpace tempSpace;
  private final Gate gate;
  private final Gate lookups = new Gate(MOST_LOOKUPS, MOST_WAITING_LOOKUPS, System::nanoTime);
  private final Recovery recovery;

  /** The keys of {@code engines} are the names that {@code SET engine} takes. */
  public Jobs(Catalog catalog, View view, Map<String, Engine> engines, JobOptions options) {
    Standing standing = new Standing(view);
    Capacity capacity = Capacity.of(standing.topology());
    this.catalog = new InsistentCatalog(catalog);
    this.office =
        new Office(
            this.catalog,
            standing,
            Map.copyOf(engines),
            new Room(capacity),
            new LargeReads(LARGE_READ_PATIENCE),
            new Errands(this.catalog),
            new CopyReports(this.catalog),
            new Recalls(this.catalog),
            options.patience());
    this.spools = options.spools();
    this.tempSpace = new TempSpace(DiskCapacity.bytesOf(spools));
    this.gate = new Gate(capacity.jobs(), options.maxQueued(), System::nanoTime);
    this.recovery = new Recovery(office, gate);
    Spool.sweep(spools);
  }

  /**
   * Adjusts admission to the topology and the other coordinators' load, takes over orphaned jobs,
   * and stops cancelled ones. One thread must call this a few times a second.
   */
  public void tend() {
    Topology topology = office.standing().topology();
    Demand demand =
        topology.liveCoordinators().size() > 1 && !gate.isIdle()
            ? new Demand(catalog.call(new Query.CountJobs()))
            : Demand.NONE;
    Capacity capacity = Capacity.of(topology, demand, office.standing().self().name());
    gate.resize(capacity.jobs(), demand);
    office.room().resize(capacity);
    recovery.adoptOrphans();
    office.recalls().tend();
  }

  @Override
  public Description describe(
      Principal user, Statement statement, List<Optional<DataType>> declared) {
    Statement subject =
        statement instanceof Statement.Explain explain ? explain.statement() : statement;
    boolean needsBinding =
        statement instanceof Statement.Select
            || (subject instanceof Statement.Planned planned
                && planned.parameters() + declared.size() > 0);
    Description bound =
        needsBinding
            ? office.snapshot(statement, user, Instant.now()).binder().describe(statement, declared)
            : new Description(List.of(), Optional.empty());
    return statement instanceof Statement.Explain
        ? new Description(bound.parameters(), Optional.of(Answer.PLAN_FIELDS))
        : bound;
  }

  @Override
  public Reply execute(Order order, Cancellation cancellation) {
    if (order.statement() instanceof Statement.Administer administer) {
      return enact(order, administer.decree(), cancellation);
    }
    if (!Order.isJob(order.statement())) {
      try (Gate.Place place = lookups.enter(order.terms().user().name())) {
        cancellation.during(place::await);
        return Replies.of(
            order.statement(),
            new Lookup(
                    office,
                    order,
                    cancellation,
                    Instant.now(),
                    new Tally(System::nanoTime, order.parsing()))
                .run());
      }
    }
    return order
        .input()
        .map(options -> intake(order, options, cancellation))
        .orElseGet(() -> admit(order, Optional.empty(), cancellation));
  }

  @Override
  public boolean isCrowded() {
    return gate.isCrowded();
  }

  @Override
  public void recordFailure(Terms terms, String text, StowageException failure) {
    record(Submissions.of(terms, text, office.standing().self()), failure);
  }

  /**
   * An access command needs no worker and skips the queue, so CANCEL JOB works however full the
   * queue is.
   */
  private Reply enact(Order order, Decree decree, Cancellation cancellation) {
    Docket docket = office.newJobClient(Submissions.of(order, office.standing().self()));
    return Replies.of(
        order.statement(), new Step.Settled(docket.await(docket.enact(decree), cancellation)));
  }

  private Reply admit(Order order, Optional<Spool> input, Cancellation cancellation) {
    return see(
        order,
        input,
        cancellation,
        life -> {
          Gate.Place place;
          try {
            place = gate.enter(order.terms().user().name());
          } catch (StowageException refusal) {
            return life.fail(refusal);
          }
          return life.live(place);
        });
  }

  /** Runs a job and waits for its outcome, even if another coordinator decides that. */
  private Reply see(
      Order order,
      Optional<Spool> input,
      Cancellation cancellation,
      Function<Life, Step.Last> course) {
    Instant now = Instant.now();
    Submission submission =
        Submissions.of(order, input.flatMap(Spool::digest), office.standing().self());
    Docket docket = office.newJobClient(submission);
    Step.Last last =
        course.apply(
            new Life(
                office,
                order,
                input,
                docket,
                cancellation,
                now,
                () -> recovery.settle(submission, docket, now)));
    return Replies.of(
        order.statement(),
        last instanceof Step.Settled(Job job, Optional<RowStream> rows)
            ? new Step.Settled(docket.await(job, cancellation), rows)
            : last);
  }

  private Reply intake(Order order, CopyOptions options, Cancellation cancellation) {
    try {
      int columns =
          office
              .snapshot(order.statement(), order.terms().user(), Instant.now())
              .inputFields(order.statement())
              .size();
      return receive(order, options, columns, cancellation);
    } catch (Silence e) {
      throw e;
    } catch (StowageException e) {
      return failBeforeInput(order, options, e, cancellation);
    }
  }

  /**
   * Fails a COPY before its input is read. However, its key may belong to an earlier COPY that
   * succeeded before the table was dropped. Only the rows can tell whether this one repeats that
   * one, so in that case the input is read after all.
   */
  private Reply failBeforeInput(
      Order order, CopyOptions options, StowageException failure, Cancellation cancellation) {
    try {
      return see(order, Optional.empty(), cancellation, life -> life.fail(failure));
    } catch (StowageException e) {
      if (e.state() != SqlState.INVALID_PARAMETER_VALUE || failure.state() == e.state()) {
        throw e;
      }
      return receive(order, options, 0, cancellation);
    }
  }

  private Reply receive(Order order, CopyOptions options, int columns, Cancellation cancellation) {
    return new Reply.CopyIn(
        columns,
        new Intake(
            new Spool(
                spools, options, tempSpace.accountFor(office.tempQuotaOf(order.terms().user()))),
            cancellation,
            spool -> ((Reply.Done) admit(order, Optional.of(spool), cancellation)).tag(),
            failure ->
                record(Submissions.of(order.withoutKey(), office.standing().self()), failure)));
  }

  /** Records a failed job if possible. The client gets the original failure either way. */
  private void record(Submission submission, StowageException failure) {
    Docket docket = office.newJobClient(submission);
    try {
      docket.abort(failure, Figures.NONE);
    } catch (Silence _) {
      recovery.end(docket, failure);
    } catch (StowageException _) {
      // The catalog would not take the job, as when its key belongs to another statement.
    }
  }

  /** Leaves unfinished jobs to other coordinators, or to this one's next start. */
  @Override
  public void close() {
    catalog.hangUp();
    office.errands().close();
    recovery.close();
    office.reports().close();
  }
}
