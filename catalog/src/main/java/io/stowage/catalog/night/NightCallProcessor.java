package io.stowage.catalog.night;

import com.google.common.base.Ascii;
import com.google.common.base.Suppliers;
import com.google.protobuf.ByteString;
import io.stowage.catalog.access.AccessControl;
import io.stowage.catalog.access.RequiredPrivilege;
import io.stowage.catalog.job.JobFailure;
import io.stowage.catalog.job.JobReceipt;
import io.stowage.catalog.job.JobRecord;
import io.stowage.catalog.nightrecord.NameWrite;
import io.stowage.catalog.nightrecord.Night;
import io.stowage.catalog.nightrecord.NightCall;
import io.stowage.catalog.nightrecord.NightReply;
import io.stowage.catalog.nightrecord.NightStep;
import io.stowage.catalog.nightrecord.StepId;
import io.stowage.catalog.nightrecord.StepLabel;
import io.stowage.catalog.schema.Namespace;
import io.stowage.catalog.schema.NamespaceReader;
import io.stowage.catalog.schema.WorkspaceRegistry;
import io.stowage.catalog.time.CatalogTime;
import io.stowage.model.access.Privilege;
import io.stowage.model.access.UserIdentity;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.schema.ObjectNames;
import io.stowage.model.schema.SessionScope;
import io.stowage.protocol.version.SoftwareRelease;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Answers the {@link NightCall}s of one user. */
public record NightCallProcessor(
    NightStore store, WorkspaceRegistry workspaces, UserIdentity user) {
  private static final int LONGEST_NAME = 200;
  private static final int LONGEST_DETAIL = 1000;
  private static final int NIGHTS_PER_PAGE = 500;

  /** Ends the unfinished jobs that pass a test, and says whether all of them have ended. */
  public interface JobCanceller {
    boolean cancel(Predicate<JobRecord> which, JobFailure reason);
  }

  static StowageException overtakenRun() {
    return new StowageException(
        SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
        "another run of this night has begun, and goes on in its place");
  }

  public NightReply apply(NightCall call, SessionScope scope, JobCanceller jobs, CatalogTime now) {
    var _ = access().requireUser(user);
    if (!(call instanceof NightCall.NightChange change)) {
      throw new StowageException(
          SqlState.INTERNAL_ERROR, "a query of the nights was sent as a command");
    }
    switch (change) {
      case NightCall.BeginRun begin -> {
        Night night = begin(begin, now);
        boolean isQuiet =
            jobs.cancel(
                job ->
                    job.submission().principal().login().equals(night.user())
                        && StepLabel.of(job.submission())
                            .filter(
                                it ->
                                    it.run().night() == night.id() && it.run().run() < night.run())
                            .isPresent(),
                JobFailure.of(overtakenRun()));
        return new NightReply.Nights(isQuiet ? List.of(night) : List.of());
      }
      case NightCall.PutSteps put -> {
        Night night = running(put.run(), now);
        store.charging(night, () -> put.steps().forEach(step -> put(night.id(), step)));
      }
      case NightCall.PutInputs put ->
          store.charging(
              running(put.run(), now),
              () ->
                  ownStep(put.step())
                      .ifPresent(
                          step ->
                              store.put(
                                  put.step().night(),
                                  step.with(put.inputs().at(Optional.empty())))));
      case NightCall.ReportRun report -> {
        Night night = running(report.run(), now);
        report.endings().forEach(ending -> end(new StepId(night.id(), ending.step()), ending, now));
        if (night.outcome().isEmpty() && !report.outcome().equals(Night.EXPIRED)) {
          store.put(
              night.reporting(
                  Ascii.truncate(report.outcome(), LONGEST_NAME, ""),
                  now.millis(),
                  expiry(now).lease()));
        }
      }
      case NightCall.Rewind rewind -> branch(rewind.name(), scope).rewind(rewind);
      case NightCall.ShowVersion show -> new BranchVersions(branch(show.name(), scope)).show(show);
      case NightCall.KeepVersion(String name) -> new BranchVersions(branch(name, scope)).keep(name);
      case NightCall.Carry carry -> {
        return new WriteCarrier(branch(carry.name(), scope)).carry(carry);
      }
      case NightCall.FindMisfits _ -> {
        var branch = new NightBranch(timelines(), workspaces.namespaceOf(scope), user);
        return new NightReply.Misfits(new DesignCarrier(branch).findMisfits());
      }
      case NightCall.Refit(String name) -> new DesignCarrier(branch(name, scope)).refit(name);
    }
    return NightReply.DONE;
  }

  private Night begin(NightCall.BeginRun call, CatalogTime now) {
    if (call.name().length() > LONGEST_NAME || call.name().contains("\0")) {
      throw new StowageException(
          SqlState.INVALID_PARAMETER_VALUE,
          "the name of a night may have %d characters".formatted(LONGEST_NAME));
    }
    Optional<Night> old = store.night(user, call.name());
    if (old.filter(night -> night.isExpired() || night.token().equals(call.token())).isPresent()) {
      return old.get();
    }
    Night.RunTerms terms = call.terms();
    List<Long> files =
        Stream.concat(
                old.stream().flatMap(night -> night.terms().files().stream()),
                terms.files().stream())
            .distinct()
            .toList();
    var night =
        new Night(
            old.map(Night::id).orElseGet(published().objects().sequence()::getAsLong),
            user.login(),
            call.name(),
            old.map(Night::run).orElse(0L) + 1,
            call.token(),
            new Night.RunTerms(files, terms.concurrency(), terms.priority(), terms.deadline()),
            now.millis(),
            now.millis(),
            "",
            expiry(now).lease());
    expiry(now).makeRoomFor(night);
    store.charging(night, () -> store.put(night));
    return night;
  }

  private Night running(NightCall.RunId run, CatalogTime now) {
    Night night =
        store
            .night(run.night())
            .filter(
                it -> it.user().equals(user.login()) && it.run() == run.run() && !it.isExpired())
            .orElseThrow(NightCallProcessor::overtakenRun);
    expiry(now).makeRoomFor(night);
    return night;
  }

  private NightExpiry expiry(CatalogTime now) {
    return new NightExpiry(
        store,
        now,
        published().objects().clusterVersion().getAsInt() >= SoftwareRelease.AGREED_EXPIRY_VERSION);
  }

  private void put(long night, NightCall.ListedStep listed) {
    var id = new StepId(night, listed.id());
    Optional<NightStep> old = store.step(id);
    NightStep.StepProgress progress =
        old.map(NightStep::progress)
            .orElse(NightStep.StepProgress.NONE)
            .in(listed.state(), listed.detail());
    store.put(
        night,
        new NightStep(
            listed.id(),
            listed.plan(),
            progress,
            NightStep.StepInputs.NONE,
            old.flatMap(NightStep::result)));
    listed.script().ifPresent(text -> store.putScript(id, text));
  }

  /** A step that the catalog has seen done stays so, whatever the command has heard. */
  private void end(StepId id, NightCall.StepEnding ending, CatalogTime now) {
    store
        .step(id)
        .filter(step -> !step.progress().state().equals(NightStep.DONE))
        .ifPresent(
            step -> {
              if (ending.state().equals(NightStep.DONE)) {
                var result =
                    step.result()
                        .filter(it -> !it.writes().isEmpty())
                        .orElse(
                            new NightStep.StepResult(
                                0, 0, Map.of(), List.of(), List.of(), step.inputs()));
                NightRecorder.finish(store, id, result, published().objects().sequence(), now);
              } else {
                NightStep.StepProgress progress = step.progress();
                store.put(
                    id.night(),
                    step.with(
                        progress
                            .in(
                                ending.state(),
                                Ascii.truncate(ending.detail(), LONGEST_DETAIL, "..."))
                            .at(
                                progress.endedAt() == 0 ? now.millis() : progress.endedAt(),
                                progress.inDoubt())));
              }
            });
  }

  private NightBranch branch(String name, SessionScope scope) {
    Namespace names = workspaces.namespaceOf(scope);
    names.requireOpenTransaction();
    if (name.startsWith(".")
        || name.contains("\0")
        || ObjectNames.isTemporary(name)
        || !mayKnow(name)
        || (scope.transaction() == 0 && !scope.equals(SessionScope.NONE))) {
      throw new StowageException(
          SqlState.INSUFFICIENT_PRIVILEGE, "permission denied to put \"%s\" back".formatted(name));
    }
    return new NightBranch(timelines(), names, user);
  }

  /** Call it under the catalog's lock. What it returns needs none. */
  public Supplier<NightReply> prepare(NightCall call) {
    var _ = access().requireUser(user);
    var frozen = new NightStore(store.image());
    return switch (call) {
      case NightCall.NightChange _ ->
          throw new StowageException(
              SqlState.INTERNAL_ERROR, "a change to a night was sent as a query");
      case NightCall.FindSeries find -> () -> seriesIn(frozen, find);
      case NightCall.ListNights list -> {
        boolean seesAll = list.ofAllUsers() && seesAllJobs();
        yield () ->
            new NightReply.Nights(
                frozen
                    .nightsAfter(list.after())
                    .filter(night -> seesAll || night.user().equals(user.login()))
                    .limit(NIGHTS_PER_PAGE)
                    .map(Night::withoutFiles)
                    .toList());
      }
      case NightCall.ReadSteps read -> {
        boolean isOwn = store.isNightOf(user, read.night());
        boolean isShown = isOwn || seesAllJobs();
        yield () ->
            new NightReply.Steps(
                isShown
                    ? frozen.steps(read.night(), read.first(), read.limit()).stream()
                        .map(step -> isOwn ? step : step.withoutInputs())
                        .toList()
                    : List.of());
      }
      case NightCall.ReadScript(StepId step) ->
          Suppliers.ofInstance(
              new NightReply.Script(ownStep(step).flatMap(_ -> store.script(step))));
      case NightCall.ReadTimelines read ->
          Suppliers.ofInstance(
              new NightReply.Timelines(
                  read.names().stream()
                      .map(name -> timelineOf(name, read.since(), read.knownStates()))
                      .toList()));
      case NightCall.ReadOutsideWrites(List<Long> nights) ->
          Suppliers.ofInstance(
              new NightReply.Timelines(
                  nights.stream()
                      .filter(night -> store.isNightOf(user, night))
                      .flatMap(night -> store.namesWrittenBy(night, true))
                      .distinct()
                      .map(name -> timelineOf(name, 0, Set.of()))
                      .toList()));
      case NightCall.CanRewind can ->
          Suppliers.ofInstance(
              new NightReply.Verdict(
                  mayKnow(can.name()) && branch(can.name(), SessionScope.NONE).canRewind(can)));
      case NightCall.MayRead(String name) ->
          Suppliers.ofInstance(
              new NightReply.Verdict(
                  mayKnow(name)
                      && (!published().has(name)
                          || ObjectNames.isSchema(name)
                          || access().mayRead(user, published().keyOf(name)))));
      case NightCall.CanShow can ->
          Suppliers.ofInstance(
              new NightReply.Verdict(
                  mayKnow(can.name())
                      && new BranchVersions(branch(can.name(), SessionScope.NONE)).canShow(can)));
      case NightCall.CanCarry can ->
          Suppliers.ofInstance(
              new NightReply.Verdict(
                  mayKnow(can.name())
                      && new WriteCarrier(branch(can.name(), SessionScope.NONE)).canCarry(can)));
    };
  }

  private NightReply seriesIn(NightStore frozen, NightCall.FindSeries find) {
    Set<Long> files = new HashSet<>(find.files());
    frozen.night(user, find.name()).ifPresent(night -> files.addAll(night.terms().files()));
    return new NightReply.Nights(
        frozen
            .nightsOf(user)
            .filter(
                night ->
                    night.name().equals(find.name())
                        || night.terms().files().stream().anyMatch(files::contains))
            .map(Night::withoutFiles)
            .toList());
  }

  private NightReply.NameTimeline timelineOf(String name, long since, Set<String> knownStates) {
    if (NameWrite.isOutside(name)) {
      return new NightReply.NameTimeline(
          name,
          JobReceipt.UNKNOWN,
          store
              .writes(name, 0)
              .filter(write -> store.isNightOf(user, write.step().night()))
              .toList());
    }
    String state = timelines().stateOf(name);
    String object = JobReceipt.describedBy(name).orElse(name);
    if (!mayKnow(object)) {
      return new NightReply.NameTimeline(
          name,
          state.isEmpty() || knownStates.contains(state) ? state : JobReceipt.UNKNOWN,
          List.of());
    }
    return new NightReply.NameTimeline(
        name,
        state,
        timelines().read(name, since).stream().map(it -> it.replacing(ByteString.EMPTY)).toList());
  }

  /** Whether the user may use the object, or if there is none, has had a night write the name. */
  private boolean mayKnow(String name) {
    if (!published().has(name)) {
      return store.writes(name, 0).anyMatch(write -> store.isNightOf(user, write.step().night()));
    }
    String key = published().keyOf(name);
    return ObjectNames.isSchema(name)
        ? access().mayUse(user, key)
        : Stream.of(Privilege.SELECT, Privilege.INSERT, Privilege.UPDATE, Privilege.DELETE)
            .anyMatch(it -> access().allows(user, RequiredPrivilege.of(key, it)));
  }

  private boolean seesAllJobs() {
    return user.equals(UserIdentity.ADMIN)
        || new NamespaceReader(published()).visibilityFor(user).allJobs();
  }

  private Optional<NightStep> ownStep(StepId id) {
    return store.step(id).filter(_ -> store.isNightOf(user, id.night()));
  }

  private NameTimelines timelines() {
    return new NameTimelines(store, published());
  }

  private Namespace published() {
    return workspaces.namespaceOf(SessionScope.NONE);
  }

  private AccessControl access() {
    return published().objects().accessControl();
  }
}
