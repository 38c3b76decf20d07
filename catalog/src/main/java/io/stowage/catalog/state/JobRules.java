package io.stowage.catalog.state;

import io.stowage.catalog.access.Decrees;
import io.stowage.catalog.access.Rights;
import io.stowage.catalog.access.User;
import io.stowage.catalog.job.Attempt;
import io.stowage.catalog.job.Change;
import io.stowage.catalog.job.Failure;
import io.stowage.catalog.job.Figures;
import io.stowage.catalog.job.Intent;
import io.stowage.catalog.job.Job;
import io.stowage.catalog.job.JobState;
import io.stowage.catalog.job.Outcome;
import io.stowage.catalog.job.Submission;
import io.stowage.catalog.job.Suspicion;
import io.stowage.catalog.node.Worker;
import io.stowage.catalog.placement.Copyset;
import io.stowage.catalog.reply.Admission;
import io.stowage.catalog.reply.Beginning;
import io.stowage.catalog.reply.Publication;
import io.stowage.catalog.request.JobCommand;
import io.stowage.catalog.table.Succession;
import io.stowage.catalog.table.TableStore;
import io.stowage.catalog.time.CatalogTime;
import io.stowage.model.access.Decree;
import io.stowage.model.access.UserLimit;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.table.Assumption;
import io.stowage.model.table.DataFile;
import io.stowage.model.table.FileId;
import io.stowage.model.table.Manifest;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;

/**
 * Applies the job commands, from Submit to Commit or Abort. Every check comes before the first
 * change, so a rejected command changes nothing.
 */
final class JobRules {
  private final Counter counter;
  private final Roster roster;
  private final TableStore tables;
  private final JobBook book;
  private final Losses losses;
  private final Rights rights;
  private final Quotas quotas;
  private final SortedMap<Long, Attempt> liveAttempts = new TreeMap<>();

  JobRules(
      Counter counter,
      Roster roster,
      TableStore tables,
      JobBook book,
      Losses losses,
      Rights rights) {
    this.rights = rights;
    this.losses = losses;
    this.counter = counter;
    this.roster = roster;
    this.tables = tables;
    this.book = book;
    quotas = new Quotas(rights, tables, book);
    book.unfinished().forEach(job -> job.liveAttempt().ifPresent(this::open));
  }

  /** A read-only view of the live attempts, by number. */
  SortedMap<Long, Attempt> liveAttempts() {
    return Collections.unmodifiableSortedMap(liveAttempts);
  }

  Map<String, Map<String, Integer>> demand() {
    Map<String, Map<String, Integer>> counts = new TreeMap<>();
    for (Job job : book.unfinished()) {
      if (roster.isAlive(job.owner())) {
        counts
            .computeIfAbsent(job.owner().name(), _ -> new TreeMap<>())
            .merge(job.submission().user(), 1, Integer::sum);
      }
    }
    return counts;
  }

  Object apply(JobCommand<?> command, CatalogTime now) {
    return switch (command) {
      case JobCommand.Arrival arrival -> arrive(arrival, now);
      case JobCommand.Arrivals(List<JobCommand.Arrival> arrivals) ->
          arrivals.stream().map(arrival -> arriveAmongOthers(arrival, now)).toList();
      case JobCommand.Begin begin -> begin(begin, now);
      case JobCommand.Commit commit -> commit(commit, now);
      case JobCommand.Finish finish -> finish(finish, now);
      case JobCommand.Abort abort -> abort(abort, now);
      case JobCommand.TakeOver takeOver -> takeOver(takeOver, now);
      case JobCommand.Isolate isolate -> isolate(isolate, now);
      case JobCommand.ReportCrash crash -> reportCrash(crash, now);
    };
  }

  private Admission arrive(JobCommand.Arrival arrival, CatalogTime now) {
    return admit(
        arrival.submission(),
        now,
        job ->
            switch (arrival) {
              case JobCommand.Submit(Submission submission, Optional<Intent> intent) -> {
                Optional<Beginning> beginning =
                    intent.map(
                        plan ->
                            begin(
                                new JobCommand.Begin(job.id(), submission.coordinator(), 0, plan),
                                now));
                yield new Admission.Recorded(book.get(job.id()), beginning);
              }
              case JobCommand.Enact(Submission _, Decree decree) ->
                  new Admission.Recorded(
                      job.ended() ? job : enact(job, decree, now), Optional.empty());
              case JobCommand.Refuse(Submission _, Failure reason) ->
                  new Admission.Recorded(
                      end(job, JobState.REFUSED, Optional.of(reason), Figures.NONE, now),
                      Optional.empty());
            });
  }

  private Job enact(Job job, Decree decree, CatalogTime now) {
    Decrees decrees =
        new Decrees(
            rights,
            book::get,
            (other, reason) ->
                end(other, JobState.CANCELLED, Optional.of(reason), Figures.NONE, now));

    try {
      decrees.enact(decree, job);
    } catch (StowageException e) {
      return end(job, JobState.FAILED, Optional.of(Failure.of(e)), Figures.NONE, now);
    }
    // It may have cancelled itself.
    return end(book.get(job.id()), JobState.DONE, Optional.empty(), Figures.NONE, now);
  }

  private Optional<Admission> arriveAmongOthers(JobCommand.Arrival arrival, CatalogTime now) {
    try {
      return Optional.of(arrive(arrival, now));
    } catch (StowageException _) {
      return Optional.empty();
    }
  }

  private Admission admit(Submission submission, CatalogTime now, Function<Job, Admission> then) {
    Optional<Job> again = book.madeBy(submission);
    if (again.isPresent()) {
      return then.apply(again.get());
    }
    User user = rights.acting(submission.principal());
    Optional<Job> first = book.holderOfKey(submission, now);
    if (first.isPresent()) {
      return new Admission.Repeated(first.get());
    }
    return roster.isAlive(submission.coordinator())
        ? then.apply(record(submission, user, now))
        : new Admission.Disowned();
  }

  /**
   * Records a new job. If the user has no quota left for its idempotency key, it is recorded as
   * refused.
   */
  private Job record(Submission submission, User user, CatalogTime now) {
    Job job = book.add(submission, now);
    Optional<Failure> refusal = submission.key().flatMap(_ -> quotas.refusalOfKey(user));
    return refusal.isPresent() ? end(job, JobState.REFUSED, refusal, Figures.NONE, now) : job;
  }

  private Beginning begin(JobCommand.Begin command, CatalogTime now) {
    Job job = book.get(command.job());
    Optional<Attempt> live = job.liveAttempt();
    if (job.ended()
        || !job.owner().equals(command.owner())
        || live.filter(attempt -> attempt.turn() > command.turn()).isPresent()) {
      return new Beginning.Superseded(job);
    }
    if (live.isPresent() && live.get().turn() == command.turn()) {
      return begun(job, live.get());
    }
    var _ = rights.acting(job.submission().principal());
    Intent intent = command.intent();
    List<String> stale =
        intent.assumptions().stream()
            .filter(
                assumption ->
                    tables.table(assumption.table()).filter(assumption::holdsFor).isEmpty()
                        || !rights.mayRead(job.submission().principal(), assumption.table()))
            .map(Assumption::table)
            .distinct()
            .toList();
    if (!stale.isEmpty()) {
      return new Beginning.Stale(stale);
    }
    if (intent.target().isPresent()) {
      roster.fixPlacement();
    }
    List<Attempt.Input> inputs =
        intent.assumptions().stream()
            .map(Assumption::table)
            .distinct()
            .map(name -> new Attempt.Input(name, tables.table(name).orElseThrow().dataVersion()))
            .toList();
    Attempt attempt =
        new Attempt(
            counter.next(), command.owner(), command.turn(), now.millis(), intent.target(), inputs);
    open(attempt);
    live.ifPresent(this::close);
    book.update(job.running(attempt));
    return begun(job, attempt);
  }

  private Beginning begun(Job job, Attempt attempt) {
    Map<String, Manifest> inputs = new TreeMap<>();
    attempt
        .inputs()
        .forEach(
            input ->
                inputs.put(input.table(), tables.manifest(input.table(), input.dataVersion())));
    return new Beginning.Begun(
        attempt.number(),
        inputs,
        attempt.target().flatMap(tables::table),
        roster.version(),
        rights.acting(job.submission().principal()).limit(UserLimit.MAX_TEMP_BYTES));
  }

  private Publication commit(JobCommand.Commit command, CatalogTime now) {
    Job job = book.get(command.job());
    Optional<Attempt> named = job.attempt().filter(latest -> latest.number() == command.attempt());
    if (named.isPresent() && job.state() == JobState.DONE) {
      return new Publication.Published(job);
    }
    if (named.isEmpty() || job.liveAttempt().isEmpty()) {
      return new Publication.Fenced(job);
    }
    Attempt attempt = named.get();
    if (attempt.target().isEmpty()
        || command.change().files().stream()
            .anyMatch(file -> file.id().attempt() != attempt.number())) {
      throw new StowageException(
          SqlState.INTERNAL_ERROR,
          "job %d commits without a target, or with the files of another attempt"
              .formatted(job.id()));
    }
    String target = attempt.target().get();
    Optional<String> conflict =
        Succession.conflict(command.change(), tables.table(target), attempt);
    if (conflict.isPresent()) {
      return new Publication.Conflict(conflict.get());
    }
    if (!rights.mayMake(job.submission().principal(), target, command.change())) {
      return new Publication.Conflict(
          "the right to change table \"%s\" was lost".formatted(target));
    }
    quotas.requireRoom(job.submission().user(), target, command.change());
    Optional<Job> senior =
        book.unfinished().stream()
            .takeWhile(other -> other.id() < job.id())
            .filter(other -> isRetrying(other, target))
            .findFirst();
    // The older job may be a suspect that waits for this one to end.
    if (senior.isPresent() && !job.suspicion().isolated()) {
      return new Publication.Deferred(senior.get().id());
    }
    Change change =
        command
            .change()
            .withFiles(
                command.change().files().stream()
                    .map(file -> withValidReceipts(file, command))
                    .toList());
    List<FileId> unsafe =
        change.files().stream()
            .filter(file -> machines(file) < Copyset.SAFE_COPIES)
            .map(DataFile::id)
            .toList();
    if (!unsafe.isEmpty()) {
      return new Publication.ShortOfCopies(unsafe);
    }
    Optional<Manifest> next =
        Succession.next(
            target, () -> tables.manifest(target).orElseThrow(), change, counter.last() + 1);
    counter.next();
    roster.fixPlacement();
    rights.follow(job.submission().user(), target, command.change());
    next.ifPresentOrElse(
        manifest -> tables.publish(manifest.table(), attempt.number(), manifest.files()),
        () -> tables.drop(target));
    return new Publication.Published(
        end(job, JobState.DONE, Optional.empty(), command.figures(), now));
  }

  private static boolean isRetrying(Job job, String target) {
    return job.liveAttempt()
        .filter(attempt -> attempt.turn() > 0)
        .flatMap(Attempt::target)
        .filter(target::equals)
        .isPresent();
  }

  private DataFile withValidReceipts(DataFile file, JobCommand.Commit commit) {
    return file.heldBy(
        file.holders().stream()
            .distinct()
            .filter(
                holder -> roster.find(holder).filter(worker -> vouches(worker, commit)).isPresent())
            .toList());
  }

  private static boolean vouches(Worker worker, JobCommand.Commit commit) {
    return worker.serves()
        && (worker.incarnation() < commit.attempt()
            || commit.newcomers().getOrDefault(worker.id(), 0L) == worker.incarnation());
  }

  private long machines(DataFile file) {
    return file.holders().stream()
        .map(holder -> roster.worker(holder).spec().machine())
        .distinct()
        .count();
  }

  private Job finish(JobCommand.Finish command, CatalogTime now) {
    Job job = book.get(command.job());
    return job.owner().equals(command.owner())
        ? end(job, JobState.DONE, Optional.empty(), command.figures(), now)
        : job;
  }

  private Job abort(JobCommand.Abort command, CatalogTime now) {
    if (!EnumSet.of(JobState.FAILED, JobState.CANCELLED, JobState.REFUSED)
        .contains(command.state())) {
      throw new StowageException(
          SqlState.INTERNAL_ERROR,
          "job %d cannot be aborted as %s".formatted(command.job(), command.state()));
    }
    Job job = book.get(command.job());
    boolean entitled = command.owner().map(job.owner()::equals).orElse(true);
    return entitled
        ? end(job, command.state(), Optional.of(command.failure()), command.figures(), now)
        : job;
  }

  private List<Job> takeOver(JobCommand.TakeOver command, CatalogTime now) {
    if (!roster.isAlive(command.heir())) {
      return List.of();
    }
    for (Job orphan :
        book.unfinished().stream()
            .filter(job -> !roster.isAlive(job.owner()))
            .limit(Math.max(0, command.limit()))
            .toList()) {
      Job suspect = noteDeath(orphan, now);
      if (!suspect.ended()) {
        suspect.liveAttempt().ifPresent(this::close);
        book.update(suspect.ownedBy(command.heir()));
      }
    }
    return book.unfinished().stream()
        .filter(job -> job.adopted() && job.owner().equals(command.heir()))
        .toList();
  }

  private Job isolate(JobCommand.Isolate command, CatalogTime now) {
    Job job = book.get(command.job());
    if (!job.ended()
        && job.owner().equals(command.owner())
        && !job.suspicion().mustWait(now.millis())
        && book.unfinished().stream().noneMatch(other -> other.suspicion().isolated())) {
      book.update(job.under(job.suspicion().inIsolation()));
    }
    return book.get(job.id()).abridgedTo(0);
  }

  private Job reportCrash(JobCommand.ReportCrash command, CatalogTime now) {
    Job job = book.get(command.job());
    if (job.liveAttempt().filter(live -> live.number() == command.attempt()).isPresent()) {
      noteDeath(job, now);
    }
    return book.get(job.id()).abridgedTo(0);
  }

  private Job noteDeath(Job job, CatalogTime now) {
    if (job.suspicion().isOnLastTry()) {
      return end(job, JobState.FAILED, Optional.of(Suspicion.VERDICT), Figures.NONE, now);
    }
    Job suspect = job.under(job.suspicion().afterDeath(now.millis()));
    book.update(suspect);
    return suspect;
  }

  /** Ends the job, unless it has ended already. */
  private Job end(
      Job job, JobState state, Optional<Failure> failure, Figures figures, CatalogTime now) {
    if (job.ended()) {
      return job;
    }
    job.liveAttempt().ifPresent(this::close);
    return book.end(job.endedWith(new Outcome(state, now.millis(), failure, figures)), now);
  }

  private void open(Attempt attempt) {
    liveAttempts.put(attempt.number(), attempt);
    attempt.inputs().forEach(input -> tables.pin(input.dataVersion()));
  }

  private void close(Attempt attempt) {
    liveAttempts.remove(attempt.number());
    if (attempt.target().isPresent() && !tables.hasFilesOf(attempt.number())) {
      losses.add(attempt.number());
    }
    attempt.inputs().forEach(input -> tables.unpin(input.table(), input.dataVersion()));
  }
}
