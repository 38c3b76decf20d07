package io.stowage.cli.night;

import com.google.common.collect.Maps;
import io.stowage.catalog.job.JobReceipt;
import io.stowage.cli.night.NightLedger.Change;
import io.stowage.cli.night.SubpartitionProbe.Sight;
import io.stowage.model.schema.WriteExtent;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/** Tells by its receipt why a job that is done is out of date. */
record RerunTriggers(
    RecordedNight night,
    ExternalChanges external,
    SubpartitionProbe probe,
    boolean followsChanges) {
  private static final String UNFINISHED = "an earlier rerun did not finish it";

  Optional<String> reasonFor(int job) throws SQLException {
    Optional<NightReceipt> recorded = night.receipt(job);
    if (recorded.isEmpty()) {
      return Optional.empty();
    }
    NightReceipt receipt = recorded.get();
    if (isLeftBehind(job, receipt)) {
      return Optional.of(UNFINISHED);
    }
    if (receipt.label().equals(SendingLabel.NONE)) {
      boolean hasInputs =
          !night.footprint(job).reads.isEmpty() || !ExternalInputs.of(night.job(job)).isEmpty();
      return Optional.of("nothing records what it read").filter(_ -> hasInputs && followsChanges);
    }
    if (!receipt.label().context().equals(night.contextOf(job))) {
      return Optional.of("its search path or another setting has changed");
    }
    if (new AttributeRule(night, job).isOverridden(receipt)) {
      return Optional.of("a statement that is no longer in the files has set another value");
    }
    if (!followsChanges) {
      return Optional.empty();
    }
    Optional<String> reason =
        Stream.of(
                inputsOf(job, receipt).entrySet().stream()
                    .map(it -> changeOfInput(job, it.getKey(), it.getValue())),
                night.footprint(job).templates.stream()
                    .map(name -> changeOfTemplate(job, name, receipt)),
                receipt.writes().entrySet().stream()
                    .map(it -> changeOfOutput(job, it.getKey(), it.getValue())),
                night.footprint(job).lookups.stream()
                    .map(lookup -> changeOfMeaning(job, lookup, receipt)))
            .flatMap(reasons -> reasons.flatMap(Optional::stream))
            .findFirst();
    return reason.isPresent() ? reason : external.changeOfInputs(job, receipt.label());
  }

  /**
   * Whoever changes a job's own target afterwards builds on its output, and corrects no input,
   * unless the job is a transaction that has made something else of that target too.
   */
  private Map<String, NightReceipt.Read> inputsOf(int job, NightReceipt receipt) {
    return Maps.filterEntries(
        receipt.reads(),
        read -> {
          if (JobReceipt.describedBy(read.getKey()).isPresent()) {
            return false;
          }
          NightReceipt.Write write = receipt.writes().get(read.getKey());
          return write == null
              || read.getValue().feedsOthers()
              || (write.effect().keepsContents()
                  && night.footprint(job).reads.contains(read.getKey()));
        });
  }

  /** Whether the night's own jobs were published in another order than they belong in. */
  private boolean isLeftBehind(int job, NightReceipt receipt) {
    return !night.ledger().history().latest(night.job(job)).equals(night.lastDone(job))
        || external
            .writersFor(job)
            .anyMatch(
                writer -> night.lastDone(writer).filter(it -> it.id() > receipt.job()).isPresent())
        || inputsOf(job, receipt).entrySet().stream()
            .anyMatch(it -> wasReadOutOfTurn(job, it.getKey(), it.getValue().at()))
        || receipt.writes().entrySet().stream()
            .anyMatch(it -> wasWrittenTooEarly(job, it.getKey(), it.getValue()));
  }

  private boolean wasReadOutOfTurn(int job, String name, long at) {
    if (earlierJobsWritesAfter(job, name, at).anyMatch(Change::changesContents)) {
      return true;
    }
    return night.job(job).isWrite()
        && ((night.makerOf(job, name).flatMap(night::receipt).isPresent()
                && night.wasTakenByAnotherNight(name, at))
            || night.ledger().standingWrites(name, at, WriteEffect::resets).stream()
                .anyMatch(it -> it.changesContents() && night.jobOf(it).orElse(job) > job));
  }

  private boolean wasWrittenTooEarly(int job, String name, NightReceipt.Write write) {
    return earlierJobsWritesAfter(job, name, write.at())
        .anyMatch(it -> it.effect().disturbs(write.effect()));
  }

  private Stream<Change> earlierJobsWritesAfter(int job, String name, long at) {
    return night.ledger().ownWrites(name).stream()
        .filter(change -> change.at() > at && night.jobOf(change).orElse(job) < job);
  }

  private Optional<String> changeOfInput(int job, String name, NightReceipt.Read read) {
    List<Change> changes =
        correctionsAmong(
                job, name, night.ledger().changesSince(name, read.at(), read.state()).stream())
            .toList();
    if (changes.isEmpty() && isSource(job, name)) {
      return changeUnderNewName(job, name);
    }
    boolean areLeftOut =
        changes.stream().allMatch(it -> !it.isOwn() && night.sharesTableWith(it))
            && probe.sightOf(job, changes) == Sight.BLIND;
    return changes.stream().filter(_ -> !areLeftOut).findFirst().map(Change::describe);
  }

  /** Whether the table that a job finds was there before the night, under whatever name. */
  private boolean isSource(int job, String name) {
    return night
        .makerOf(job, name)
        .map(
            maker ->
                Maps.filterValues(night.footprint(maker).renames, name::equals).keySet().stream()
                    .anyMatch(from -> isSource(maker, from)))
        .orElse(true);
  }

  /** Follows a table that the night goes on to rename, as to archive it. */
  private Optional<String> changeUnderNewName(int job, String name) {
    Optional<Integer> mover =
        night
            .usersAfter(job, name)
            .filter(it -> night.footprint(it).effectOn(name).resets())
            .findFirst();
    Optional<String> renamed = mover.map(it -> night.footprint(it).renames.get(name));
    if (renamed.isEmpty()) {
      return Optional.empty();
    }
    return night.receipt(mover.get()).map(it -> it.writes().get(renamed.get())).stream()
        .flatMap(
            write -> night.ledger().changesSince(renamed.get(), write.at(), write.after()).stream())
        .takeWhile(it -> !it.movesName() && !it.effect().has(WriteExtent.OBJECT))
        .filter(it -> it.changesContents() && !it.isOwn() && !isOfLaterTurn(it))
        .findFirst()
        .map(Change::describe)
        .or(() -> changeUnderNewName(mover.get(), renamed.get()));
  }

  /**
   * * New rows do not count. A view keeps to its table, and so misses another that takes the name.
   */
  Optional<String> changeOfTemplate(int job, String name, NightReceipt receipt) {
    NightReceipt.Template read = receipt.templates().get(name);
    if (read == null
        || !(receipt.reads().containsKey(JobReceipt.COLUMNS + name)
            || receipt.writes().keySet().stream().anyMatch(it -> night.keepsWhatItMade(job, it)))) {
      return Optional.empty();
    }
    boolean hasOtherColumns =
        !night.ledger().stateOf(JobReceipt.COLUMNS + name).endsWith(read.columns());
    if (hasOtherColumns
        && earlierJobsWritesAfter(job, name, read.at())
            .filter(Change::changesContents)
            .anyMatch(
                it -> it.effect().has(WriteExtent.OBJECT) || it.effect().altersDefinition())) {
      return Optional.of(name + " has other columns now");
    }
    boolean isFollowed = night.footprint(job).followed.contains(name);
    Stream<Change> untilReplacedByNight =
        night.ledger().changesSince(name, read.at(), read.state()).stream()
            .takeWhile(it -> !(it.isOwn() && it.effect().has(WriteExtent.OBJECT)));
    return correctionsAmong(job, name, untilReplacedByNight)
        .filter(it -> hasOtherColumns || (isFollowed && it.movesName()))
        .findFirst()
        .map(Change::describe);
  }

  private Stream<Change> correctionsAmong(int job, String name, Stream<Change> changes) {
    boolean isWorkTable = night.makerOf(job, name).flatMap(night::receipt).isPresent();
    boolean isMadeByAnotherFile =
        night.ledger().standingWrites(name).stream()
            .anyMatch(it -> it.effect().resets() && night.isOrphan(it) && !night.isWithdrawn(it));
    // A work table goes on to hold other rows, of this night or of another.
    List<Change> all =
        changes
            .takeWhile(it -> !(isWorkTable && it.effect().resets() && !night.isOrphan(it)))
            .toList();
    List<Change> inOwnTurns = new ArrayList<>();
    boolean isTaken = false;
    for (Change change : all) {
      if (isMadeByAnotherFile && change.effect().resets()) {
        isTaken = !change.isOwn();
      }
      if (!isTaken || change.isOwn()) {
        inOwnTurns.add(change);
      }
    }
    return inOwnTurns.stream()
        .filter(
            it ->
                it.changesContents()
                    && night.jobOf(it).isEmpty()
                    && (isToBeWrittenBack(job, name) || !isOfLaterTurn(it)));
  }

  /** A later night of the same files corrects nothing in a table that both write. */
  private boolean isOfLaterTurn(Change change) {
    return night.order().isLater(change)
        && night.isFromNightsFiles(change)
        && night.ledger().ownWrites(change.name()).stream()
            .anyMatch(own -> !own.effect().keepsContents());
  }

  /** Whether a job that has yet to run writes the table, perhaps with what this one made of it. */
  private boolean isToBeWrittenBack(int job, String name) {
    return night
        .usersAfter(job, name)
        .anyMatch(
            later ->
                !night.isDone(later)
                    && readsResultSince(job, later, name)
                    && !night.footprint(later).effectOn(name).given(true).keepsContents());
  }

  /** Whether a job reads files, or another table that the night has written from some job on. */
  private boolean readsResultSince(int first, int job, String besides) {
    return external.writersFor(job).findAny().isPresent()
        || night.footprint(job).reads.stream()
            .filter(input -> !input.equals(besides))
            .flatMap(input -> night.writersBefore(job, input))
            .anyMatch(writer -> writer >= first);
  }

  private Optional<String> changeOfOutput(int job, String name, NightReceipt.Write write) {
    if (night.ledger().standingWrites(name).stream()
        .filter(it -> it.at() > write.at() && it.changesContents() && night.isWithdrawn(it))
        .anyMatch(
            it ->
                write.effect().resets()
                    || (!it.effect().accumulates() && it.effect().disturbs(write.effect())))) {
      return Optional.of("a statement that is no longer in the files has written " + name);
    }
    if (night.footprint(job).refreshes.contains(name)
        && night.ledger().exists(name)
        && wasChangedBySession(name)) {
      return Optional.of(name + " has changed since it was refreshed");
    }
    NightOrder order = night.order();
    List<Change> overtakers =
        order.writesTo(name).stream()
            .filter(it -> it.at() > write.at() && it.changesContents() && order.isEarlier(it))
            .filter(night::sharesTableWith)
            .toList();
    boolean isBuiltOn =
        night.footprint(job).queried.contains(name)
            && !write.effect().resets()
            && night.makerOf(job, name).isEmpty()
            && probe.sightOf(job, overtakers) != Sight.BLIND;
    if (isBuiltOn
        || (!write.effect().resets()
            && night.makerOf(job, name).isEmpty()
            && overtakers.stream().anyMatch(it -> isOutOfOrder(it, write)))) {
      return Optional.of("an earlier night has changed " + name);
    }
    Change last = night.ledger().recordedWrites(name).getLast();
    boolean isResult =
        write.effect().resets()
            && night.ledger().exists(name)
            && ((order.isOfAnotherDate(last) && isLastDateToWrite(name))
                || night
                    .usersAfter(job, name)
                    .noneMatch(it -> night.footprint(it).reads.contains(name)));
    return last.receipt()
        .filter(
            _ ->
                isResult
                    && order.isEarlier(last)
                    && (order.isOfAnotherDate(last) || night.isFromSameFile(last))
                    && night.wasTakenByAnotherNight(name, Long.MAX_VALUE))
        .map(other -> "the earlier %s has replaced %s".formatted(other.night(), name));
  }

  /** Since the last write that has a receipt. A view may have been made anew, and without rows. */
  private boolean wasChangedBySession(String name) {
    return !night
        .ledger()
        .recordedWrites(name)
        .getLast()
        .write()
        .after()
        .equals(night.ledger().stateOf(name));
  }

  /** Whether an earlier date's write gives other rows for having come after this one. */
  private boolean isOutOfOrder(Change earlier, NightReceipt.Write own) {
    return night.order().isOfAnotherDate(earlier)
        && !own.effect().keepsContents()
        && !(own.effect().isOnly(WriteExtent.DEFINITION) && earlier.effect().touched().isPresent())
        && earlier.effect().disturbs(own.effect())
        && !earlier.effect().isApartFrom(own.effect());
  }

  private boolean isLastDateToWrite(String name) {
    return night.order().writesTo(name).stream()
        .filter(night.order()::isOfAnotherDate)
        .allMatch(night.order()::isEarlier);
  }

  private Optional<String> changeOfMeaning(
      int job, JobFootprint.NameLookup lookup, NightReceipt receipt) {
    return lookup.candidates().stream()
        .filter(
            _ ->
                !receipt.reads().containsKey(lookup.meant())
                    && !receipt.reads().containsKey(JobReceipt.COLUMNS + lookup.meant())
                    && !receipt.writes().containsKey(lookup.meant()))
        .filter(
            name ->
                inputsOf(job, receipt).containsKey(name)
                    || receipt.reads().containsKey(JobReceipt.COLUMNS + name))
        .findFirst()
        .map(read -> "it read %s, whose name now means %s".formatted(read, lookup.meant()));
  }
}
