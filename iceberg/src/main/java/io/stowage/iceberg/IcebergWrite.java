package io.stowage.iceberg;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.external.ExternalColumn;
import io.stowage.model.external.ExternalUrls;
import io.stowage.model.external.WrittenObject;
import io.stowage.model.plan.LogicalWrite;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Supplier;
import java.util.stream.StreamSupport;
import org.apache.iceberg.AppendFiles;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.Transaction;
import org.apache.iceberg.exceptions.AlreadyExistsException;
import org.apache.iceberg.exceptions.CleanableFailure;
import org.apache.iceberg.exceptions.CommitFailedException;

/**
 * One attempt's write to an Iceberg table, which it commits as one snapshot.
 *
 * <p>The commit is outside our catalog's log, so a job may be tried again after it has committed,
 * or while a paused coordinator is about to. The snapshot's summary therefore names the job, and a
 * commit goes ahead only on top of a history in which no snapshot does. Iceberg swaps its metadata
 * only if that history is still current, so a job's rows appear at most once.
 */
public final class IcebergWrite implements AutoCloseable {
  private static final String JOB = "stowage.job";
  private static final String ATTEMPT = "stowage.attempt";

  /** How one try at a commit ended. */
  public sealed interface Outcome {
    record Committed() implements Outcome {}

    /** Another attempt of the job was first, and these files are not needed. */
    record CommittedByAnother() implements Outcome {}

    sealed interface Failure extends Outcome {
      StowageException error();
    }

    /** Other writers were faster. Nothing has changed, and another try may succeed. */
    record LostRace(StowageException error) implements Failure {}

    /** Nothing has changed, and another try would fail too. */
    record Refused(StowageException error) implements Failure {}

    /** The catalog may have taken the commit, or may still do so. It is safe to try again. */
    record Unknown(StowageException error) implements Failure {}
  }

  private final IcebergTableName name;
  private final CatalogConnection connection;
  private final IcebergAppendTarget target;
  private final Supplier<Transaction> transactions;
  private final String job;
  private final String attempt = UUID.randomUUID().toString();

  private IcebergWrite(
      CatalogConnection connection,
      IcebergAppendTarget target,
      Supplier<Transaction> transactions,
      String job) {
    this.name = target.name();
    this.connection = connection;
    this.target = target;
    this.transactions = transactions;
    this.job = job;
  }

  /** {@code job} is a text that all attempts of one job share, and no other job has. */
  public static IcebergWrite append(IcebergAppendTarget target, String job) {
    IcebergTableName name = target.name();
    CatalogConnection connection =
        name.translatingErrors(() -> CatalogConnection.open(name.location()));
    return new IcebergWrite(
        connection,
        target,
        () -> {
          Table current = connection.catalog().loadTable(name.identifier());
          if (!Objects.equals(current.uuid(), target.table().uuid())) {
            throw name.error(SqlState.SERIALIZATION_FAILURE, "was replaced while the job ran");
          }
          return current.newTransaction();
        },
        job);
  }

  /** Stages a table with the fields, buckets and order of a write, to learn its folder. */
  public static IcebergWrite create(IcebergTableName name, LogicalWrite write, String job) {
    CatalogConnection connection =
        name.translatingErrors(() -> CatalogConnection.open(name.location()));
    try {
      IcebergTableCreator creator = new IcebergTableCreator(name, write);
      Table staged =
          name.translatingErrors(() -> creator.stage(connection, Optional.empty()).table());
      return new IcebergWrite(
          connection,
          new IcebergAppendTarget(name, staged),
          () -> creator.stage(connection, Optional.of(staged.location())),
          job);
    } catch (RuntimeException e) {
      connection.close();
      throw e;
    }
  }

  /** Whether the table exists. */
  public static boolean exists(IcebergTableName name) {
    return name.pin().isPresent();
  }

  /** The number of rows that a job has committed to a table, if it has. */
  public static Optional<Long> committedRows(IcebergTableName name, String job) {
    return name.pin()
        .flatMap(table -> snapshotOf(job, table.snapshots()))
        .map(snapshot -> Long.parseLong(snapshot.summary().getOrDefault("added-records", "0")));
  }

  /** The columns of the files to write. */
  public List<ExternalColumn> columns() {
    return target.columns().external();
  }

  /** The start of the URLs of this attempt's data files. */
  public String urlPrefix() {
    Table table = target.table();
    String folder =
        ExternalUrls.canonical(
            table
                .properties()
                .getOrDefault(TableProperties.WRITE_DATA_LOCATION, table.location() + "/data"));
    if (!name.location().contains(folder)) {
      throw name.error(
          SqlState.INSUFFICIENT_PRIVILEGE,
          "keeps its files in %s, which is not under %s".formatted(folder, name.location()));
    }
    return folder + "/" + attempt + "-";
  }

  /** Tries once to add files, which must be visible already. */
  public Outcome tryCommit(List<WrittenObject> files) {
    Transaction transaction;
    try {
      transaction = name.translatingErrors(() -> prepare(files));
    } catch (StowageException e) {
      return recorded().orElse(new Outcome.Refused(e));
    }
    try {
      transaction.commitTransaction();
      return new Outcome.Committed();
    } catch (RuntimeException e) {
      return recorded().orElse(outcomeOf(e));
    }
  }

  private Transaction prepare(List<WrittenObject> files) {
    Transaction transaction = transactions.get();
    AppendFiles append =
        transaction
            .newAppend()
            .set(JOB, job)
            .set(ATTEMPT, attempt)
            .validateWith(history -> snapshotOf(job, history).isEmpty());
    files.stream().map(new WrittenFileConverter(target)::convert).forEach(append::appendFile);
    append.commit();
    return transaction;
  }

  private Outcome outcomeOf(RuntimeException failure) {
    StowageException error = name.translate(failure);
    return switch (failure) {
      case CommitFailedException _ -> new Outcome.LostRace(error);
      case AlreadyExistsException _ -> new Outcome.Refused(name.alreadyExists());
      case CleanableFailure _ -> new Outcome.Refused(error);
      default -> new Outcome.Unknown(error);
    };
  }

  /** The outcome that the table's history shows. Empty if it shows none, or cannot be read. */
  private Optional<Outcome> recorded() {
    try {
      return name.pin()
          .flatMap(table -> snapshotOf(job, table.snapshots()))
          .map(
              snapshot ->
                  attempt.equals(snapshot.summary().get(ATTEMPT))
                      ? new Outcome.Committed()
                      : new Outcome.CommittedByAnother());
    } catch (StowageException _) {
      return Optional.empty();
    }
  }

  private static Optional<Snapshot> snapshotOf(String job, Iterable<Snapshot> snapshots) {
    return StreamSupport.stream(snapshots.spliterator(), false)
        .filter(snapshot -> snapshot.summary() != null && job.equals(snapshot.summary().get(JOB)))
        .findAny();
  }

  @Override
  public void close() {
    connection.close();
  }
}
