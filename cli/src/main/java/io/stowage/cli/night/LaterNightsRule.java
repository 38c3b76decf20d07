package io.stowage.cli.night;

import com.google.common.collect.Sets;
import io.stowage.catalog.job.JobReceipt;
import io.stowage.cli.night.NightLedger.Change;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Keeps a job from reading what later nights have written, which it would not have found in its
 * turn. After Tuesday, Monday's total may be computed only if its filter excludes Tuesday's rows:
 *
 * <pre>
 * ALTER TABLE loads REPLACE SUBPARTITION (${DAY}) AS ...;
 * ALTER TABLE totals REPLACE SUBPARTITION (${DAY}) AS SELECT ... FROM loads WHERE day &lt;= ${DAY}
 * </pre>
 *
 * @param isSent tells the jobs that this run sends
 * @param laterNights those that the command goes on to run
 */
record LaterNightsRule(
    RecordedNight night,
    ExternalChanges external,
    int job,
    IntPredicate isSent,
    List<String> laterNights) {
  /** The writes whose rows the job must be shown not to read. */
  List<Change> writesToAvoid() throws SQLException {
    JobFootprint own = night.footprint(job);
    List<Change> later = new ArrayList<>();
    for (String name : own.reads) {
      standingLaterWrites(name).filter(this::matters).forEach(later::add);
    }
    for (String name : new TreeSet<>(night.order().names())) {
      if ((JobReceipt.isExport(name) || name.startsWith(JobReceipt.OUTSIDE))
          && external.reads(job, name)) {
        standingLaterWrites(name).forEach(later::add);
      }
    }
    return later.isEmpty() || leavesNothingOfItsOwn() ? List.of() : later;
  }

  /**
   * A LIKE takes no rows. The first run of an UPDATE, DELETE or MERGE changes its target as it
   * finds it, unless dates have given it an earlier place.
   */
  private boolean matters(Change later) {
    JobFootprint own = night.footprint(job);
    if (own.queried.contains(later.name())) {
      return true;
    }
    return own.writes.containsKey(later.name())
        ? night.order().isOfAnotherDate(later)
        : later.effect().altersDefinition();
  }

  private Stream<Change> standingLaterWrites(String name) {
    if (night.makerOf(job, name).filter(isSent::test).isPresent()) {
      return Stream.empty();
    }
    List<Change> others = night.order().writesTo(name);
    long startedAfresh =
        Stream.concat(others.stream(), night.ledger().ownWrites(name).stream())
            .filter(it -> it.effect().resets() && !night.order().isLater(it))
            .mapToLong(Change::at)
            .max()
            .orElse(Long.MIN_VALUE);
    return others.stream()
        .filter(it -> it.at() > startedAfresh && it.changesContents())
        .filter(it -> night.order().isLater(it) && night.sharesTableWith(it));
  }

  /**
   * Whether nothing that comes of the job outlasts the command, but what a later night would write
   * too.
   */
  private boolean leavesNothingOfItsOwn() {
    for (int each : withReaders()) {
      for (String name : night.footprint(each).writes.keySet()) {
        if (!night.footprint(each).effectOn(name).keepsContents() && !isPassing(each, name)) {
          return false;
        }
      }
    }
    return true;
  }

  /** The job, and those that use its output at any remove. */
  Set<Integer> withReaders() {
    Set<Integer> readers = new TreeSet<>(Set.of(job));
    Set<String> written = new HashSet<>(night.footprint(job).writes.keySet());
    for (int later = job + 1; later < night.size(); later++) {
      if (!Sets.intersection(night.footprint(later).reads, written).isEmpty()
          || external.writersFor(later).anyMatch(readers::contains)) {
        readers.add(later);
        written.addAll(night.footprint(later).writes.keySet());
      }
    }
    return readers;
  }

  /** Whether this night or a later one starts the object afresh, and makes nothing of its rows. */
  private boolean isPassing(int writer, String name) {
    if (night.usersAfter(writer, name).anyMatch(it -> resets(it, name))) {
      return true;
    }
    boolean isCarriedOver =
        IntStream.range(0, night.size())
            .anyMatch(
                it ->
                    night.footprint(it).reads.contains(name) && night.makerOf(it, name).isEmpty());
    List<Change> later =
        night.order().writesTo(name).stream()
            .filter(it -> night.order().isLater(it) && night.isFromNightsFiles(it))
            .toList();
    List<NightReceipt> starts =
        later.stream()
            .filter(it -> it.effect().resets())
            .flatMap(it -> it.receipt().stream())
            .toList();
    return !isCarriedOver
        && !night.mayHaveOtherReaders()
        && !starts.isEmpty()
        && (resets(writer, name) || night.makerOf(writer, name).isPresent())
        && (starts.stream().anyMatch(it -> laterNights.contains(it.night()))
            || later.stream().anyMatch(it -> isSameWork(writer, it.receipt().orElseThrow())));
  }

  /** Whether a later night's job would write the same, as when both sum up a whole table. */
  private boolean isSameWork(int writer, NightReceipt later) {
    Stream<Integer> makers =
        night.footprint(writer).reads.stream()
            .flatMap(name -> night.makerOf(writer, name).stream());
    return later.key().contains(night.job(writer).identity())
        && later.label().context().equals(night.contextOf(writer))
        && Stream.concat(makers, external.writersFor(writer)).allMatch(withReaders()::contains);
  }

  private boolean resets(int writer, String name) {
    return night.footprint(writer).effectOn(name).resets();
  }
}
