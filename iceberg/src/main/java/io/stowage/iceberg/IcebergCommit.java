package io.stowage.iceberg;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.external.ExternalUrls;
import io.stowage.storage.objectstore.ObjectStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Optional;
import java.util.stream.StreamSupport;
import org.apache.iceberg.AppendFiles;
import org.apache.iceberg.FileScanTask;
import org.apache.iceberg.HasTableOperations;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.Table;
import org.apache.iceberg.Transaction;
import org.apache.iceberg.UpdateProperties;
import org.apache.iceberg.catalog.Namespace;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.exceptions.AlreadyExistsException;
import org.apache.iceberg.exceptions.CommitFailedException;
import org.apache.iceberg.exceptions.NotAuthorizedException;
import org.apache.iceberg.io.CloseableIterable;
import org.apache.iceberg.util.SnapshotUtil;

/**
 * The commit of one attempt's files to an Iceberg table, which any coordinator may try, however
 * often.
 *
 * <p>Its snapshot's summary names the job, and it goes ahead only on top of a history in which no
 * snapshot does, and from which none has been expired since the table was looked at. Iceberg swaps
 * its metadata only if that history is still current, so a job's rows appear at most once.
 *
 * <p>Others may expire that snapshot and rewrite its files. So the commit also gives the table a
 * property, which a later commit removes once the description is gone, and with it the job.
 *
 * @param job a text that all attempts of one job share, and no other job has
 * @param filePrefix the start of the URLs of the data files
 * @param tableId empty if the commit creates the table
 * @param baseSnapshot the table's current snapshot before the first try, or zero
 * @param description the URL of a {@link CommitDescription}
 */
public record IcebergCommit(
    IcebergTableName name,
    String job,
    String filePrefix,
    String tableId,
    long baseSnapshot,
    String description) {
  private static final String JOB = "stowage.job";
  private static final String ATTEMPT = "stowage.attempt";

  /** In the summary of a snapshot without files, names the attempt that it has called off. */
  private static final String CALLED_OFF = "stowage.called-off";

  /** With the attempt, names the property whose value is the URL of the description. */
  private static final String COMMITTED = "stowage.committed.";

  private static final int MOST_SEARCHED_TABLES = 500;

  /** How one try at a commit ended. */
  public sealed interface Outcome {
    record Committed() implements Outcome {}

    /** Another attempt of the job was first, and these files are not needed. */
    record CommittedByAnother() implements Outcome {}

    sealed interface Failure extends Outcome {
      StowageException error();
    }

    /** Other writers were faster. This try changed nothing, and another may succeed. */
    record LostRace(StowageException error) implements Failure {}

    /** This try changed nothing, which says nothing of earlier ones. */
    record Refused(StowageException error) implements Failure {}

    /** As {@link Refused}, by a catalog that will not register the table at a later try either. */
    record NotRegistered(StowageException error) implements Failure {}

    /** As {@link Refused}, for a token that may have expired. Each try asks for a new one. */
    record TokenRefused(StowageException error) implements Failure {}

    /** As {@link Refused}, since the table has other columns by now. */
    record Unsuited(StowageException error) implements Failure {}

    /** As {@link Impossible} for as long as the catalog keeps what bars it, so the files stay. */
    record Barred(StowageException error) implements Failure {}

    /** No try has succeeded, and none will. */
    record Impossible(StowageException error) implements Failure {}

    /** No try will succeed, but the table no longer shows whether an earlier one did. */
    record Forgotten(StowageException error) implements Failure {}

    /** The catalog may have taken the commit, or may still do so. It is safe to try again. */
    record Unknown(StowageException error) implements Failure {}
  }

  /** The number of rows that a job has committed to a table, if it has. */
  public static Optional<Long> committedRows(IcebergTableName name, String job) {
    return name.pin()
        .flatMap(table -> snapshotOf(job, table.snapshots()))
        .map(snapshot -> Long.parseLong(snapshot.summary().getOrDefault("added-records", "0")));
  }

  /** Tries once to add the files, which must be visible already. */
  public Outcome tryCommit() {
    try (CatalogConnection connection = CatalogConnection.open(name.location())) {
      Optional<Table> found = name.pin();
      return recorded(found).orElseGet(() -> commit(connection, found));
    } catch (RuntimeException e) {
      return new Outcome.Refused(name.translate(e));
    }
  }

  /**
   * As {@link #tryCommit}, after a try that may still be on its way. That one expects the snapshot
   * which it saw, so if the files no longer suit the table, an empty snapshot calls it off.
   */
  public Outcome commitOrCallOff() {
    Outcome outcome = tryCommit();
    if (!(outcome instanceof Outcome.Unsuited)) {
      return outcome;
    }
    try (CatalogConnection connection = CatalogConnection.open(name.location())) {
      Table table = connection.catalog().loadTable(name.identifier());
      if (idOf(table).equals(tableId)) {
        ManifestCheck.requireWhole(table.currentSnapshot(), table);
        table.newFastAppend().set(CALLED_OFF, attempt()).commit();
      }
      return recorded().orElse(outcome);
    } catch (RuntimeException e) {
      return new Outcome.Unknown(name.translate(e));
    }
  }

  /**
   * Throws only before it has sent anything. The description is read after the table was found
   * without the commit, and so shows that its property cannot have been removed by then.
   */
  private Outcome commit(CatalogConnection connection, Optional<Table> found) {
    Optional<CommitDescription> described = CommitDescription.read(name.location(), description);
    if (described.isEmpty()) {
      return new Outcome.Impossible(name.error(SqlState.UNDEFINED_FILE, "lacks " + description));
    }
    if (registration().isPresent()) {
      return register(registration().get(), connection);
    }
    if (found.filter(table -> !described.get().suits(table.schema())).isPresent()) {
      return new Outcome.Unsuited(replaced());
    }
    long expected;
    try {
      var _ = connection.takeErrorStatus();
      expected = snapshotToExpect(connection, found);
    } catch (RuntimeException e) {
      return outcomeAfter(e, connection.hasRefused(e));
    }
    Transaction transaction;
    try {
      transaction = prepare(connection, described.get(), expected);
    } catch (RuntimeException e) {
      return recorded().orElseThrow(() -> e);
    }
    return send(transaction, connection);
  }

  /**
   * A REST request that expects no current snapshot could land after any later REPLACE TABLE, so
   * such a table gets an empty one first. A JDBC catalog compares the metadata file instead.
   */
  private long snapshotToExpect(CatalogConnection connection, Optional<Table> found) {
    long seen = currentSnapshotOf(found);
    if (seen != 0 || tableId.isEmpty() || !TableRegistration.suits(name)) {
      return seen;
    }
    Table table = connection.catalog().loadTable(name.identifier());
    if (!idOf(table).equals(tableId)) {
      throw replaced();
    }
    AppendFiles nothing = table.newFastAppend();
    long empty = nothing.apply().snapshotId();
    nothing.commit();
    return empty;
  }

  private Optional<TableRegistration> registration() {
    return TableRegistration.of(name, description);
  }

  /** Writes what the commit needs besides its description, before anybody tries it. */
  void prepareRegistration(CommitDescription described) {
    if (registration().isPresent()) {
      try (CatalogConnection connection = CatalogConnection.open(name.location())) {
        registration().get().write(prepare(connection, described, 0));
      } catch (RuntimeException e) {
        // If the name is taken, each try will say by whom.
        if (name.pin().isEmpty()) {
          throw name.translate(e);
        }
      }
    }
  }

  /** To create the table in any other way would let a late request create it again. */
  private Outcome register(TableRegistration registration, CatalogConnection connection) {
    RuntimeException failure;
    try {
      registration.send(connection);
      return new Outcome.Committed();
    } catch (RuntimeException e) {
      failure = e;
    }
    boolean isUnsupported = connection.lacksOperation();
    boolean isRefusal = connection.hasRefused(failure);
    Outcome outcome = outcomeAfter(failure, isRefusal);
    try {
      if (!(outcome instanceof Outcome.Unknown || outcome instanceof Outcome.Refused)) {
        return outcome;
      }
      if (!registration.isWritten()) {
        return recorded().orElseGet(() -> new Outcome.Forgotten(replaced()));
      }
      if (isUnsupported) {
        return recorded().orElseGet(() -> new Outcome.Barred(registration.refusal(failure)));
      }
      return (isRefusal && !(failure instanceof AlreadyExistsException))
          ? recorded().orElseGet(() -> new Outcome.NotRegistered(registration.refusal(failure)))
          : outcome;
    } catch (StowageException e) {
      return new Outcome.Unknown(e);
    }
  }

  /** Whether a table that an earlier try has registered has another name by now. */
  public enum Renaming {
    NONE,
    FOUND,
    UNKNOWN
  }

  /** Looks through the catalog's other tables, if the commit registers one. */
  public Renaming findRenaming() {
    if (registration().isEmpty()) {
      return Renaming.NONE;
    }
    try (CatalogConnection connection = CatalogConnection.open(name.location())) {
      List<TableIdentifier> others =
          connection
              .tablesUnder(Namespace.empty())
              .filter(other -> !other.equals(name.identifier()))
              .limit(MOST_SEARCHED_TABLES)
              .toList();
      if (others.stream()
          .flatMap(other -> connection.pin(other).stream())
          .anyMatch(table -> table.properties().containsKey(COMMITTED + attempt()))) {
        return Renaming.FOUND;
      }
      return others.size() < MOST_SEARCHED_TABLES ? Renaming.NONE : Renaming.UNKNOWN;
    } catch (RuntimeException _) {
      return Renaming.UNKNOWN;
    }
  }

  /** Once it is committed, keeps a late request from making it again after the table is dropped. */
  public void refuseLateRequests() {
    registration()
        .ifPresent(it -> it.retire(table -> snapshotOf(job, table.snapshots()).isPresent()));
  }

  private Outcome send(Transaction transaction, CatalogConnection connection) {
    try {
      var _ = connection.takeErrorStatus();
      transaction.commitTransaction();
      return new Outcome.Committed();
    } catch (RuntimeException e) {
      return outcomeAfter(e, connection.hasRefused(e));
    }
  }

  private Transaction prepare(
      CatalogConnection connection, CommitDescription described, long seen) {
    Transaction transaction;
    if (tableId.isEmpty()) {
      transaction = described.creator(name).stage(connection, Optional.of(described.folder()));
    } else {
      Table current = connection.catalog().loadTable(name.identifier());
      if (!idOf(current).equals(tableId)) {
        throw replaced();
      }
      ManifestCheck.requireWhole(current.currentSnapshot(), current);
      transaction = current.newTransaction();
    }
    boolean merges = mayMergeManifests(transaction.table());
    AppendFiles append =
        (merges ? transaction.newAppend() : transaction.newFastAppend())
            .scanManifestsWith(ManifestThreads.of(name.location()))
            .writeManifestsWith(ManifestThreads.of(name.location()), ManifestThreads.PER_LOCATION)
            .set(JOB, job)
            .set(ATTEMPT, attempt())
            .validateWith(
                history -> {
                  if (!described.suits(transaction.table().schema())
                      || isCalledOff(transaction.table())) {
                    throw replaced();
                  }
                  // REPLACE TABLE starts a new history, but keeps the snapshots of the old one.
                  return snapshotOf(job, transaction.table().snapshots()).isEmpty()
                      && reaches(seen, history)
                      && (!merges || mayMergeManifests(transaction.table()));
                });
    described.files(transaction.table()).forEach(append::appendFile);
    append.commit();
    UpdateProperties marks = transaction.updateProperties().set(COMMITTED + attempt(), description);
    transaction.table().properties().entrySet().stream()
        .filter(mark -> mark.getKey().startsWith(COMMITTED) && isOfEndedJob(mark.getValue()))
        .forEach(mark -> marks.remove(mark.getKey()));
    marks.commit();
    return transaction;
  }

  /**
   * The library rewrites the partition values of a dropped column as NULL, and the equality deletes
   * of one partition then strike the others too.
   */
  private static boolean mayMergeManifests(Table table) {
    return table.specs().values().stream()
        .flatMap(spec -> spec.fields().stream())
        .allMatch(field -> table.schema().findField(field.sourceId()) != null);
  }

  private boolean isOfEndedJob(String otherDescription) {
    try {
      return ObjectStore.of(name.location()).find(otherDescription).isEmpty();
    } catch (StowageException _) {
      // It may lie under another location, whose commits will remove it.
      return false;
    }
  }

  static long currentSnapshotOf(Optional<Table> table) {
    return table.map(Table::currentSnapshot).map(Snapshot::snapshotId).orElse(0L);
  }

  /** The answer may have been lost, or an earlier try have succeeded. Only the table can tell. */
  private Outcome outcomeAfter(RuntimeException failure, boolean isRefusal) {
    StowageException error = name.translate(failure);
    Optional<Outcome> recorded;
    try {
      recorded = recorded();
    } catch (RuntimeException _) {
      return new Outcome.Unknown(error);
    }
    if (recorded.isPresent()) {
      return recorded.get() instanceof Outcome.Forgotten
          ? new Outcome.Unknown(error)
          : recorded.get();
    }
    if (failure instanceof CommitFailedException) {
      return new Outcome.LostRace(error);
    }
    if (isRefusal && failure instanceof NotAuthorizedException) {
      return new Outcome.TokenRefused(error);
    }
    return isRefusal ? new Outcome.Refused(error) : new Outcome.Unknown(error);
  }

  /** The outcome that the table shows, unless the commit is still to be made. */
  private Optional<Outcome> recorded() {
    return recorded(name.pin());
  }

  private Optional<Outcome> recorded(Optional<Table> found) {
    Optional<Snapshot> own = found.flatMap(table -> snapshotOf(job, table.snapshots()));
    if (own.isPresent()) {
      return Optional.of(
          attempt().equals(own.get().summary().get(ATTEMPT))
              ? new Outcome.Committed()
              : new Outcome.CommittedByAnother());
    }
    if (!tableId.isEmpty() && found.filter(table -> idOf(table).equals(tableId)).isEmpty()) {
      return Optional.of(new Outcome.Forgotten(replaced()));
    }
    if (found.filter(this::hasExpiredCommit).isPresent()) {
      return Optional.of(new Outcome.Committed());
    }
    if (found.filter(this::isCalledOff).isPresent()) {
      return Optional.of(new Outcome.Barred(replaced()));
    }
    return tableId.isEmpty()
        ? found.map(_ -> new Outcome.Impossible(name.alreadyExists()))
        : Optional.empty();
  }

  private boolean isCalledOff(Table table) {
    return snapshotWith(CALLED_OFF, attempt(), table.snapshots()).isPresent();
  }

  private boolean hasExpiredCommit(Table table) {
    return table.properties().containsKey(COMMITTED + attempt())
        || (!reaches(baseSnapshot, SnapshotUtil.currentAncestors(table)) && hasOwnFile(table));
  }

  /** Whether the ancestors of a snapshot include all that were made after a base. */
  private static boolean reaches(long base, Iterable<Snapshot> history) {
    boolean reaches = base == 0;
    for (Snapshot snapshot : history) {
      Long parent = snapshot.parentId();
      if (snapshot.snapshotId() == base || parent == null || parent == base) {
        return true;
      }
      reaches = false;
    }
    return reaches;
  }

  private boolean hasOwnFile(Table table) {
    try (CloseableIterable<FileScanTask> tasks =
        table.newScan().planWith(ManifestThreads.of(name.location())).planFiles()) {
      return StreamSupport.stream(tasks.spliterator(), false)
          .anyMatch(task -> task.file().location().startsWith(filePrefix));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private String attempt() {
    return ExternalUrls.nameOf(filePrefix);
  }

  private StowageException replaced() {
    return name.error(SqlState.SERIALIZATION_FAILURE, "was dropped or replaced while the job ran");
  }

  /** Old tables of format version 1 may have no id. */
  static String idOf(Table table) {
    return String.valueOf(((HasTableOperations) table).operations().current().uuid());
  }

  private static Optional<Snapshot> snapshotOf(String job, Iterable<Snapshot> snapshots) {
    return snapshotWith(JOB, job, snapshots);
  }

  private static Optional<Snapshot> snapshotWith(
      String key, String value, Iterable<Snapshot> snapshots) {
    return StreamSupport.stream(snapshots.spliterator(), false)
        .filter(snapshot -> snapshot.summary() != null && value.equals(snapshot.summary().get(key)))
        .findAny();
  }
}
