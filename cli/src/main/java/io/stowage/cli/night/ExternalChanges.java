package io.stowage.cli.night;

import io.stowage.catalog.job.JobReceipt;
import io.stowage.coordinator.external.ExternalTable;
import io.stowage.sql.statement.SqlStatement;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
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

  private final Map<Integer, InputFingerprint> fingerprints = new HashMap<>();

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
    List<Integer> overwriters = new ArrayList<>();
    for (String input : ExternalInputs.of(night.job(job))) {
      for (int other : possibleOverwritersOf(job, input)) {
        if (ExternalInputs.isIceberg(input) || replacesFileOf(other, job)) {
          overwriters.add(other);
        }
      }
    }
    return overwriters;
  }

  /** Of an input that cannot be read, nothing tells the files. */
  private boolean replacesFileOf(int writer, int reader) throws SQLException {
    InputFingerprint read = fingerprintOf(reader);
    return ExternalInputs.unreadableIn(read.digest()) > 0
        || read.replaced().stream()
            .anyMatch(ExportTargets.of(Stream.of(night.job(writer)))::includeAny);
  }

  private List<Integer> possibleOverwritersOf(int job, String input) {
    return graph.overwritersOfExternalInput(given.get(job), input).map(given::indexOf).toList();
  }

  WatchedInputs watchedInputsOf(int job) {
    Set<String> inputs = new HashSet<>();
    Set<String> nearExports = new HashSet<>();
    List<Integer> exporters = new ArrayList<>();
    for (String input : ExternalInputs.of(night.job(job))) {
      List<Integer> overwriters = possibleOverwritersOf(job, input);
      if (overwriters.isEmpty() || !ExternalInputs.isIceberg(input)) {
        inputs.add(input);
      }
      if (!overwriters.isEmpty() && !ExternalInputs.isIceberg(input)) {
        nearExports.add(input);
        exporters.addAll(overwriters);
      }
    }
    return new WatchedInputs(
        inputs, nearExports, ExportTargets.of(exporters.stream().distinct().map(night::job)));
  }

  boolean readsSystemTables(int job) {
    return graph.readsSystemTables(given.get(job));
  }

  Optional<String> changeOfInputs(int job, SendingLabel label) throws SQLException {
    return fingerprintOf(job).isSameAs(label.inputs())
        ? Optional.empty()
        : Optional.of("its files have changed");
  }

  /** What only looks like an input was unreadable when the job succeeded too. */
  boolean hasUnreadableInput(int job) throws SQLException {
    String then = night.receipt(job).map(it -> it.label().inputs()).orElse("");
    return ExternalInputs.unreadableIn(fingerprintOf(job).digest())
        > ExternalInputs.unreadableIn(then);
  }

  /** Whether a glob or folder may lack a file that the job has read. */
  boolean mayHaveLostFile(int job, Predicate<Integer> isSent) throws SQLException {
    Set<Integer> files = new HashSet<>(fingerprintOf(job).files());
    for (int writer : writersFor(job).filter(isSent).toList()) {
      for (SqlStatement statement : night.footprint(writer).statements) {
        if (statement instanceof SqlStatement.CopyToLocation copy) {
          files.add(ExternalTable.hashOf(copy.url()));
        }
      }
    }
    return !new InputFingerprint("", files, List.of())
        .hasAllFilesOf(night.receipt(job).map(it -> it.label().inputs()).orElse(""));
  }

  /**
   * Whether a job may read an export or an Iceberg table, as receipts name them. Catalogs may put
   * namespaces before the name of a table, or ignore its case.
   */
  boolean reads(int job, String name) throws SQLException {
    if (JobReceipt.isExport(name)) {
      String url = name.substring(JobReceipt.EXPORT.length()).replaceFirst("/$", "");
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
    InputFingerprint known = fingerprints.get(job);
    if (known == null) {
      known = cluster.fingerprintOf(night.job(job), watchedInputsOf(job));
      fingerprints.put(job, known);
    }
    return known;
  }
}
