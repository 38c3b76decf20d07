package io.stowage.cli.night;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Sets;
import io.stowage.catalog.job.JobReceipt;
import io.stowage.cli.night.NightHistory.EarlierJob;
import io.stowage.cli.night.NightLedger.Change;
import io.stowage.model.schema.WriteExtent;
import io.stowage.sql.statement.SqlStatement;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Sets the jobs in a night's files beside what its earlier runs have done. A job is known by its
 * place in the order in which they run.
 */
final class RecordedNight {
  private final NightLedger ledger;
  private final ClusterNames cluster;
  private final NightOrder order;
  private final Optional<Change> orphanOfMovedTable;
  private final List<JobDependencyGraph.JobWithDependencies> steps;
  private final List<Optional<EarlierJob>> done = new ArrayList<>();
  private final List<JobFootprint> footprints = new ArrayList<>();
  private final Map<String, Integer> jobsByKey = new HashMap<>();
  private final Set<String> files = new HashSet<>();
  private final ListMultimap<String, Integer> users = ArrayListMultimap.create();

  RecordedNight(
      List<JobDependencyGraph.JobWithDependencies> steps,
      NightLedger ledger,
      ClusterNames cluster) {
    this.steps = steps;
    this.ledger = ledger;
    this.cluster = cluster;
    order = new NightOrder(ledger.night());
    for (int job = 0; job < size(); job++) {
      done.add(ledger.history().lastDone(job(job)));
      files.add(job(job).fileDigest());
      for (EarlierJob sending : ledger.history().sendingsOf(job(job)).values()) {
        jobsByKey.put(sending.key(), job);
      }
    }
    var resolver =
        new FootprintResolver(
            cluster,
            Sets.filter(
                ledger.names(), name -> ledger.existedBefore(name, it -> jobOf(it).isPresent())));
    for (int job = 0; job < size(); job++) {
      footprints.add(resolver.next(job(job), receipt(job)));
      for (String name : footprint(job).names()) {
        users.put(name, job);
      }
    }
    for (int job = 0; job < size(); job++) {
      noteRenamedInputs(job);
    }
    ledger.history().doneJobs().stream()
        .filter(it -> ledger.receiptOf(it).isEmpty())
        .forEach(this::assume);
    ledger.history().requireEndOfAllBut(jobsByKey.keySet());
    // A transaction without a receipt has an empty target.
    orphanOfMovedTable =
        Stream.concat(
                Stream.of(""), ledger.names().stream().sorted().filter(ledger::hasLostItsTable))
            .flatMap(name -> ledger.standingWrites(name).stream())
            .filter(it -> isOrphan(it) && it.changesContents())
            .findFirst();
  }

  /** Call it only if the night's name may have been used. */
  void readOtherNights(NightRecords records) throws SQLException {
    order.read(users.keySet(), this::isFromNightsFiles, ledger.history(), records);
  }

  NightOrder order() {
    return order;
  }

  /** Whether nothing of an earlier run, or of a later date, bears on this one. */
  boolean isFirstRun() {
    return ledger.history().isEmpty() && !order.hasLaterDates();
  }

  private void assume(EarlierJob sending) {
    Integer job = jobsByKey.get(sending.key());
    ledger.assume(
        sending,
        job != null
            ? footprint(job).writes
            : Map.of(sending.target(), WriteEffect.of(WriteExtent.EDIT)));
  }

  /** A RENAME passes rows on, unless the night only goes on to drop them. */
  private void noteRenamedInputs(int job) {
    JobFootprint own = footprint(job);
    own.renames.forEach(
        (from, to) -> {
          boolean isOnlyDropped = own.drops.containsKey(to) && !own.leaves.getOrDefault(to, true);
          Optional<JobFootprint> next = usersAfter(job, to).findFirst().map(this::footprint);
          if (!isOnlyDropped
              && next.filter(
                      it ->
                          it.drops.containsKey(to)
                              && !it.reads.contains(to)
                              && !it.renames.containsKey(to))
                  .isEmpty()) {
            own.takeWhole(List.of(from));
          }
        });
  }

  /** A write by a job that has left the files, to a table that may have any name by now. */
  Optional<Change> orphanOfMovedTable() {
    return orphanOfMovedTable;
  }

  int size() {
    return steps.size();
  }

  NightLedger ledger() {
    return ledger;
  }

  JobDependencyGraph.JobWithDependencies step(int job) {
    return steps.get(job);
  }

  ScriptJob job(int job) {
    return steps.get(job).job();
  }

  JobFootprint footprint(int job) {
    return footprints.get(job);
  }

  Optional<EarlierJob> lastDone(int job) {
    return done.get(job);
  }

  boolean isDone(int job) {
    return done.get(job).isPresent();
  }

  /** Empty also for a job whose own key was used outside this night. */
  Optional<NightReceipt> receipt(int job) {
    return done.get(job).flatMap(ledger::receiptOf);
  }

  /** Empty unless a job that is still in the files made the change. */
  Optional<Integer> jobOf(Change change) {
    return change.receipt().filter(_ -> change.isOwn()).map(it -> jobsByKey.get(it.key()));
  }

  /** Whether the job is an IF NOT EXISTS that has made the table which has this name now. */
  boolean keepsWhatItMade(int job, String name) {
    return footprint(job).effectOn(name).has(WriteExtent.IF_MISSING)
        && ledger.standingWrites(name, Long.MAX_VALUE, it -> it.has(WriteExtent.OBJECT)).stream()
            .filter(it -> it.changesContents() && it.write().before().equals(JobReceipt.ABSENT))
            .anyMatch(it -> jobOf(it).equals(Optional.of(job)));
  }

  /** Whether this night made the change, by a job that is in none of the files any more. */
  boolean isOrphan(Change change) {
    return change.isOwn() && jobOf(change).isEmpty();
  }

  /** Whether a job from one of this run's files made the change, in whichever night. */
  boolean isFromSameFile(Change change) {
    return change.receipt().filter(it -> files.contains(it.label().file())).isPresent();
  }

  /** Whether a file that the command leaves out may read a table that nights take turns with. */
  boolean mayHaveOtherReaders() {
    return !files.containsAll(order.filesInTurn());
  }

  /** Whether a job from a file of any of this night's runs made the change, in whichever night. */
  boolean isFromNightsFiles(Change change) {
    return isFromSameFile(change)
        || change.receipt().filter(it -> ledger.hasRunFile(it.label().file())).isPresent();
  }

  /**
   * Whether another night's change is its own use of a table, and corrects no input of this one. So
   * it is if the two run the same file, or both load a table that this one does not make.
   */
  boolean sharesTableWith(Change other) {
    List<WriteEffect> own =
        Stream.concat(
                writersBefore(size(), other.name())
                    .map(it -> footprint(it).effectOn(other.name()).given(true)),
                ledger.ownWrites(other.name()).stream()
                    .map(it -> it.effect())
                    .filter(it -> !it.has(WriteExtent.OBJECT)))
            .toList();
    return isFromNightsFiles(other)
        || (other.effect().loads()
            && own.stream().anyMatch(WriteEffect::loads)
            && own.stream().noneMatch(WriteEffect::resets));
  }

  /** Whether the night defines a view or function, which may mean something else by its turn. */
  boolean isViewOfNight(String name) {
    return writersBefore(size(), name)
        .flatMap(writer -> footprint(writer).statements.stream())
        .anyMatch(it -> it.changes().contains(name) && it instanceof SqlStatement.CreateView);
  }

  /** Whether the change's statement has been corrected or removed in its file. */
  boolean isWithdrawn(Change change) {
    return isOrphan(change) && isFromSameFile(change);
  }

  /** Whether the files still name all the subpartitions that the change's job has replaced. */
  boolean replacesSubpartitionsOf(Change change) {
    NightReceipt receipt = change.receipt().orElseThrow();
    List<String> replaced = receipt.label().subpartitions();
    return !replaced.isEmpty()
        && receipt.writes().keySet().stream()
            .flatMap(name -> writersBefore(size(), name))
            .flatMap(writer -> job(writer).subpartitionDigests().stream())
            .toList()
            .containsAll(replaced);
  }

  Stream<Integer> usersAfter(int job, String name) {
    return users.get(name).stream().filter(other -> other > job);
  }

  /** The nearest first. */
  Stream<Integer> writersBefore(int job, String name) {
    return users.get(name).reversed().stream()
        .filter(other -> other < job && footprint(other).writes.containsKey(name));
  }

  /** The last job before this one that starts an object afresh. */
  Optional<Integer> makerOf(int job, String name, Predicate<WriteEffect> startsAfresh) {
    return writersBefore(job, name)
        .filter(other -> startsAfresh.test(footprint(other).effectOn(name)))
        .findFirst()
        .or(
            () ->
                writersBefore(job, name)
                    .filter(
                        other ->
                            !ledger.exists(name)
                                && footprint(other).leaves.containsKey(name)
                                && footprint(other).effectOn(name).has(WriteExtent.IF_MISSING))
                    .reduce((_, earlier) -> earlier));
  }

  Optional<Integer> makerOf(int job, String name) {
    return makerOf(job, name, WriteEffect::resets);
  }

  /** Whether, at some moment, another night was the last to have started an object afresh. */
  boolean wasTakenByAnotherNight(String name, long at) {
    return ledger.recordedWrites(name).reversed().stream()
        .filter(change -> change.at() < at && change.effect().resets())
        .limit(1)
        .anyMatch(change -> !change.isOwn());
  }

  /** What is in a schema now, or the views that read an object now. */
  List<String> presentDependentsOf(String name) {
    return FootprintResolver.dependentsOf(name, cluster.existing(), cluster.viewInputs());
  }

  boolean isBelowView(String name) {
    return cluster.viewInputs().containsValue(name);
  }

  String contextOf(int job) {
    return cluster.contextOf(job(job));
  }
}
