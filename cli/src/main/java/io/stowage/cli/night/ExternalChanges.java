package io.stowage.cli.night;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import io.stowage.catalog.job.JobReceipt;
import io.stowage.cli.night.NightHistory.EarlierJob;
import io.stowage.cli.night.NightLedger.Change;
import io.stowage.coordinator.external.ExternalTable;
import io.stowage.sql.statement.SqlStatement;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Tells what has become of the files and Iceberg tables of a night's jobs, by their fingerprints.
 */
final class ExternalChanges {
  private final RecordedNight night;
  private final JobDependencyGraph graph;
  private final RetryingJobSubmitter cluster;

  /** For each job, its place in the order given. */
  private final List<Integer> given = new ArrayList<>();

  private record Question(int job, List<ExternalInput> inputs) {}

  private final Map<Integer, InputFingerprint> watched = new HashMap<>();
  private final Map<Question, InputFingerprint> fingerprints = new HashMap<>();

  ExternalChanges(RecordedNight night, JobDependencyGraph graph, RetryingJobSubmitter cluster) {
    this.night = night;
    this.graph = graph;
    this.cluster = cluster;
    graph.inOrder().forEach(given::add);
  }

  /** The jobs that write files or Iceberg tables which this one uses. */
  Stream<Integer> writersFor(int job) {
    ScriptJob own = night.job(job);
    return night.step(job).needs().stream()
        .filter(need -> night.job(need).writesOutside())
        .filter(_ -> own.writesOutside() || !ExternalInputs.of(own).isEmpty());
  }

  /** The jobs, from this one on, that replace what it reads. */
  List<Integer> overwritersOf(int job) throws SQLException {
    SetMultimap<String, Integer> writers = possibleOverwritersOf(job);
    return writers.isEmpty()
        ? List.of()
        : fingerprintOf(job).written().keySet().stream()
            .flatMap(mark -> writers.get(mark).stream())
            .toList();
  }

  private SetMultimap<String, Integer> possibleOverwritersOf(int job) {
    SetMultimap<String, Integer> writers = HashMultimap.create();
    for (ExternalInput input : ExternalInputs.of(night.job(job))) {
      graph
          .overwritersOfExternalInput(given.get(job), input)
          .forEach((mark, writer) -> writers.put(mark, given.indexOf(writer)));
    }
    return writers;
  }

  /** Its inputs, each with what the night itself may go on to replace of it. */
  List<ExternalInput> watchedInputsOf(int job) {
    return ExternalInputs.of(night.job(job)).stream()
        .map(it -> it.withMarks(graph.overwritersOfExternalInput(given.get(job), it).keySet()))
        .toList();
  }

  boolean mayBePublished(int job) {
    return night.ledger().history().sendingsOf(night.job(job)).values().stream()
        .anyMatch(it -> it.isDone() || it.isUnfinished() || it.isInDoubt());
  }

  /** Whether a job, or an earlier spelling of it, may have been published. */
  private boolean mayHaveWritten(int job) {
    return mayBePublished(job)
        || night.footprint(job).writes.keySet().stream()
            .flatMap(name -> night.ledger().ownWrites(name).stream())
            .anyMatch(night::isOrphan);
  }

  Optional<String> changeOfInputs(int job, SendingLabel label) throws SQLException {
    long done = night.lastDone(job).orElseThrow().id();
    List<String> withdrawn =
        orphanedExportsListedBy(
            job, it -> night.isWithdrawn(it) && it.receipt().orElseThrow().job() < done);
    if (!withdrawn.isEmpty() && !digestOf(withdrawn).equals(label.withdrawnExports())) {
      return Optional.of("it has read the export of a COPY that was corrected or removed");
    }
    SetMultimap<String, Integer> writers = possibleOverwritersOf(job);
    Set<String> unwritten = new HashSet<>(writers.keySet());
    unwritten.removeIf(mark -> writers.get(mark).stream().anyMatch(this::mayHaveWritten));
    Optional<String> change = changeBetween(label, fingerprintOf(job), unwritten);
    return change.isEmpty()
        ? change
        : changeBetween(label, fingerprintApartFrom(job, exportsAfter(job)), unwritten);
  }

  private static Optional<String> changeBetween(
      SendingLabel then, InputFingerprint now, Set<String> unwritten) {
    if (!now.isSameAs(then.inputs(), unwritten)) {
      return Optional.of("its files have changed");
    }
    return now.hasContentsOf(then.inputs())
        ? Optional.empty()
        : Optional.of("its files may have changed, though their sizes and times have not");
  }

  /** What later nights of the same files, or this night's withdrawn COPYs, wrote after a job. */
  private List<String> exportsAfter(int job) {
    Stream<Change> ofLaterNights =
        night.order().names().stream()
            .filter(JobReceipt::isExport)
            .flatMap(name -> night.order().writesTo(name).stream())
            .filter(it -> night.order().isLater(it) && night.isFromNightsFiles(it));
    Stream<Change> withdrawn =
        orphanedExports(job)
            .filter(it -> night.isWithdrawn(it) && cameAfter(job, it.name()))
            .filter(it -> it.write().after().equals(night.ledger().stateOf(it.name())));
    return Stream.concat(ofLaterNights, withdrawn).map(Change::name).distinct().toList();
  }

  /**
   * The URL of an export of the night that a job would read, although no COPY before it writes
   * that. A file that the command leaves out keeps its place before or after the job.
   */
  Optional<String> orphanedExportReadBy(int job) throws SQLException {
    return orphanedExportsListedBy(job, it -> night.isWithdrawn(it) || cameAfter(job, it.name()))
        .stream()
        .findFirst();
  }

  /** For the {@link SendingLabel} of a job that the user has let read such exports. */
  String digestOfWithdrawnExports(int job) throws SQLException {
    return digestOf(orphanedExportsListedBy(job, night::isWithdrawn));
  }

  private static String digestOf(List<String> urls) {
    return ExternalInputs.digestOf(String.join("\0", urls));
  }

  /** The URLs of those that pass a test and are among a job's files. */
  private List<String> orphanedExportsListedBy(int job, Predicate<Change> counts)
      throws SQLException {
    List<ExternalInput> inputs = ExternalInputs.of(night.job(job));
    if (inputs.isEmpty()) {
      return List.of();
    }
    List<String> urls = new ArrayList<>();
    for (String export : orphanedExports(job).filter(counts).map(Change::name).toList()) {
      for (ExternalInput input : inputs) {
        if (lists(job, input, export)) {
          urls.add(export.substring(JobReceipt.EXPORT.length()));
        }
      }
    }
    return urls;
  }

  private boolean lists(int job, ExternalInput input, String export) throws SQLException {
    Set<String> marks = marksOf(List.of(export), input);
    return !marks.isEmpty()
        && !Collections.disjoint(
            marks, fingerprintOf(job, List.of(input.withMarks(marks))).written().keySet());
  }

  /** The night's last writes of exports, by COPYs that have no successor before a job. */
  private Stream<Change> orphanedExports(int job) {
    return night.ledger().names().stream()
        .filter(JobReceipt::isExport)
        .sorted()
        .filter(name -> night.writersBefore(job, name).findAny().isEmpty())
        .flatMap(name -> night.ledger().ownWrites(name).reversed().stream().limit(1))
        .filter(night::isOrphan);
  }

  /** Whether a job, or an earlier spelling of it, was done before the night first wrote a name. */
  private boolean cameAfter(int job, String export) {
    long written = night.ledger().ownWrites(export).getFirst().receipt().orElseThrow().job();
    return night.ledger().history().sendingsOf(night.job(job)).values().stream()
            .filter(EarlierJob::isDone)
            .anyMatch(it -> it.id() < written)
        || possibleEarlierSpellingsOf(job).anyMatch(it -> it.job() <= written);
  }

  /** A job that has yet to run may be the correction of any that has left its file. */
  private Stream<NightReceipt> possibleEarlierSpellingsOf(int job) {
    Set<String> targets = night.footprint(job).writes.keySet();
    String file = night.job(job).fileDigest();
    return (night.isDone(job) ? targets : night.ledger().names())
        .stream()
            .flatMap(name -> night.ledger().ownWrites(name).stream())
            .filter(night::isWithdrawn)
            .flatMap(
                change ->
                    change.receipt().stream()
                        .filter(
                            it ->
                                targets.contains(change.name()) || it.label().file().equals(file)));
  }

  private static Set<String> marksOf(List<String> exports, ExternalInput input) {
    Set<String> marks = new HashSet<>(input.marks());
    if (input.iceberg().isEmpty()) {
      exports.forEach(export -> marks.addAll(ExternalFileOrder.marksOf(export, input.call())));
    }
    return marks;
  }

  /** What only looks like an input was unreadable when the job succeeded too. */
  boolean hasUnreadableInput(int job) throws SQLException {
    String then = night.receipt(job).map(it -> it.label().inputs()).orElse("");
    return ExternalInputs.unreadableIn(fingerprintOf(job).digest())
        > ExternalInputs.unreadableIn(then);
  }

  /** Whether a glob or folder may lack a file that the job has read. */
  boolean mayHaveLostFile(int job, Predicate<Integer> isSent) throws SQLException {
    Set<Integer> files = new LinkedHashSet<>(fingerprintOf(job).files());
    for (int writer : writersFor(job).filter(isSent).toList()) {
      for (SqlStatement statement : night.footprint(writer).statements) {
        if (statement instanceof SqlStatement.CopyToLocation copy) {
          files.add(ExternalTable.hashOf(copy.url()));
        }
      }
    }
    return !new InputFingerprint("", "", files, Map.of())
        .hasAllFilesOf(night.receipt(job).map(it -> it.label().inputs()).orElse(""));
  }

  /**
   * Whether a job may read an export or an Iceberg table, as receipts name them. Catalogs may put
   * namespaces before the name of a table, or ignore its case.
   */
  boolean reads(int job, String name) throws SQLException {
    if (JobReceipt.isExport(name)) {
      String url = name.substring(JobReceipt.EXPORT.length()).replaceFirst("/$", "");
      for (ExternalInput input : ExternalInputs.of(night.job(job))) {
        if (input.iceberg().isEmpty()
            && ExternalFileOrder.maySpellOtherwise(url, input.call())
            && lists(job, input, name)) {
          return true;
        }
      }
      return fingerprintOf(job).files().contains(ExternalTable.hashOf(url));
    }
    return night.job(job).statements().stream()
        .flatMap(statement -> ScriptObjectUse.icebergReadsOf(statement).stream())
        .anyMatch(
            table ->
                name.toLowerCase(Locale.ROOT).endsWith("." + IcebergIdentities.lastNameOf(table)));
  }

  /** Whether another night has replaced the files that a job has written. */
  boolean wasExportTaken(int job) {
    return night.receipt(job).stream()
        .flatMap(receipt -> receipt.writes().keySet().stream())
        .anyMatch(
            name ->
                JobReceipt.isExport(name) && night.wasTakenByAnotherNight(name, Long.MAX_VALUE));
  }

  private InputFingerprint fingerprintOf(int job) throws SQLException {
    InputFingerprint known = watched.get(job);
    if (known == null) {
      known = fingerprintOf(job, watchedInputsOf(job));
      watched.put(job, known);
    }
    return known;
  }

  private InputFingerprint fingerprintApartFrom(int job, List<String> exports) throws SQLException {
    return fingerprintOf(
        job, watchedInputsOf(job).stream().map(it -> it.withMarks(marksOf(exports, it))).toList());
  }

  private InputFingerprint fingerprintOf(int job, List<ExternalInput> inputs) throws SQLException {
    var question = new Question(job, inputs);
    InputFingerprint known = fingerprints.get(question);
    if (known == null) {
      known = cluster.fingerprintOf(night.job(job), inputs);
      fingerprints.put(question, known);
    }
    return known;
  }
}
