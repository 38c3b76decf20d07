package io.stowage.catalog.schema;

import com.google.common.base.Splitter;
import com.google.common.collect.Maps;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import io.stowage.catalog.job.JobReadWriteSet;
import io.stowage.catalog.job.JobReceipt;
import io.stowage.catalog.job.JobRecord;
import io.stowage.catalog.job.Publication;
import io.stowage.catalog.job.ReceiptRequest;
import io.stowage.catalog.job.TableChange;
import io.stowage.catalog.reply.HistoryEntry;
import io.stowage.model.access.UserIdentity;
import io.stowage.model.expr.Literal;
import io.stowage.model.layout.Subpartitioning;
import io.stowage.model.notation.PlanPrinter;
import io.stowage.model.schema.ObjectNames;
import io.stowage.model.schema.PastTableName;
import io.stowage.model.schema.SchemaCommand;
import io.stowage.model.schema.WriteExtent;
import io.stowage.model.table.DataFile;
import io.stowage.model.table.Field;
import io.stowage.model.table.Table;
import io.stowage.model.table.View;
import io.stowage.model.type.DataType;
import io.stowage.model.type.Value;
import io.stowage.protocol.wire.TableMessageCodec;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Gives a {@link JobReceipt} to a job that has asked for one, and leaves any other as it is.
 *
 * @param names those of the job's session
 */
public record ReceiptWriter(Namespace names) {
  private static final int MOST_SUBPARTITIONS = 32;
  private static final int LONGEST_VALUE = 64;

  /** That of a table is its id and the job that last changed it, as in {@code 57.1200}. */
  public String stateOf(String name) {
    return JobReceipt.describedBy(name)
        .map(object -> stateOfObject(object) + "#" + columnsOf(object))
        .orElseGet(() -> stateOfObject(name));
  }

  /** Whether the record of nights tells of a RESTORE or a DROP as such. */
  public boolean recordsRestores() {
    return names.objects().history().recordsRestores();
  }

  /** That of a past version. It is empty if none is kept. */
  public String stateOfPast(String source) {
    return PastTableName.parse(source)
        .flatMap(new PastTableReader(names.objects(), UserIdentity.ADMIN)::entryOf)
        .map(names.objects().history().index()::stateOf)
        .orElse("");
  }

  private String columnsOf(String name) {
    CatalogObjects objects = names.objects();
    String key = objects.keyOf(name);
    Hasher digest = Hashing.murmur3_32_fixed().newHasher();
    objects
        .tables()
        .table(key)
        .map(Table::fields)
        .or(() -> objects.definitions().of(key).view().map(View::fields))
        .orElse(List.of())
        .forEach(
            field ->
                digest.putBytes(
                    TableMessageCodec.encode(
                            new Field(field.name(), field.type(), field.rules(), Optional.empty()))
                        .toByteArray()));
    objects.tables().table(key).stream()
        .flatMap(table -> table.constraints().stream())
        .filter(it -> it.kind().isEnforced())
        .map(
            it ->
                it.kind().name()
                    + it.fields()
                    + it.keys()
                    + it.condition().orElse("")
                    + it.nullsEqual())
        .sorted()
        .forEach(digest::putUnencodedChars);
    return digest.hash().toString();
  }

  private String stateOfObject(String name) {
    CatalogObjects objects = names.objects();
    String key = objects.keyOf(name);
    long id = objects.directory().idOf(name);
    if (objects.kindOf(key).isEmpty()) {
      return JobReceipt.ABSENT;
    }
    return objects
        .history()
        .index()
        .newestFirst(id)
        .findFirst()
        .map(ReceiptWriter::stateOf)
        .orElseGet(() -> id + "v" + objects.definitions().of(key).definedAt());
  }

  /** After a restore no job is known, and the time tells one restore from the next. */
  static String stateOf(HistoryEntry entry) {
    HistoryEntry.RowChange change = entry.lastRowChange();
    return entry.tableId() + (change.jobId() == 0 ? "t" + change.at() : "." + change.jobId());
  }

  /** Notes what an attempt has pinned. Until it commits, it counts as leaving its target alone. */
  public JobRecord begun(JobRecord job, JobReadWriteSet plan) {
    if (ReceiptRequest.of(job.submission()).isEmpty()) {
      return job;
    }
    long at = job.attempt().orElseThrow().number();
    List<String> pinned =
        Stream.concat(
                plan.assumptions().stream().map(read -> read.table()),
                plan.views().keySet().stream())
            .toList();
    String prefix = job.submission().writesOutside() ? JobReceipt.OUTSIDE : "";
    return job.with(
        new JobReceipt(
            at,
            readsOf(job, pinned),
            at,
            plan.subpartition().map(JobReceipt.SUBPARTITION::concat).orElse(extentOf(job)),
            unchanged(job.target().map(prefix::concat).stream().toList())));
  }

  /** Call it just before an attempt's change is published. It throws if that must not be. */
  public JobRecord committing(JobRecord job, String target, TableChange change) {
    if (job.receipt().isEmpty()) {
      return job;
    }
    JobReceipt begun = job.receipt().get();
    return publishing(
        job,
        begun,
        changedBy(job, target, change),
        change instanceof TableChange.Append append
                && begun.extent().equals(WriteExtent.APPEND.toString())
            ? subpartitionsOf(append)
            : List.of());
  }

  /** Empty if they are many, or if one of them has several spellings. */
  private static List<String> subpartitionsOf(TableChange.Append append) {
    Optional<DataType> type = append.layout().subpartitioning().map(Subpartitioning::type);
    List<Optional<Value>> values =
        append.files().stream().map(DataFile::subpartition).distinct().toList();
    if (type.isEmpty()
        || values.size() > MOST_SUBPARTITIONS
        || !values.stream()
            .allMatch(it -> it.filter(value -> hasOneSpelling(value, type.get())).isPresent())) {
      return List.of();
    }
    return values.stream()
        .map(value -> PlanPrinter.bare().expr(new Literal(value.orElseThrow(), type.get())))
        .sorted()
        .toList();
  }

  private static boolean hasOneSpelling(Value value, DataType type) {
    return value instanceof Value.Text(String text)
        ? type.kind() == DataType.Kind.TEXT && text.length() <= LONGEST_VALUE && !text.endsWith(" ")
        : type.isInteger()
            || type.kind() == DataType.Kind.DATE
            || type.kind() == DataType.Kind.TIMESTAMP;
  }

  /** The objects that a job's change to its target would change. */
  public Collection<String> changedBy(JobRecord job, String target, TableChange change) {
    return change instanceof TableChange.Drop
        ? withDependents(job, List.of(target))
        : List.of(target);
  }

  /** The objects that a command would change. */
  public Collection<String> changedBy(JobRecord job, SchemaCommand command) {
    return switch (command) {
      case SchemaCommand.CommitTransaction _ ->
          names.transaction().map(open -> List.copyOf(open.names())).orElse(List.of());
      case SchemaCommand.DropObjects _, SchemaCommand.PurgeTables _ ->
          withDependents(job, command.objects());
      case SchemaCommand.RenameObject rename when ObjectNames.isSchema(rename.name()) ->
          Stream.concat(Stream.of(rename.name()), names.membersOf(rename.name()).stream())
              .flatMap(name -> Stream.of(name, rename.newName() + ObjectNames.localName(name)))
              .toList();
      default -> command.objects();
    };
  }

  /** As {@link #committing}, for a command that the catalog executes itself. */
  public JobRecord executing(JobRecord job, SchemaCommand command) {
    if (ReceiptRequest.of(job.submission()).isEmpty()) {
      return job;
    }
    Collection<String> changed = changedBy(job, command);
    String extent =
        command instanceof SchemaCommand.CommitTransaction ? JobReceipt.COMMIT : extentOf(job);
    long at = names.objects().sequence().getAsLong();
    return publishing(
        job,
        new JobReceipt(at, readsOf(job, command.reads().stream().toList()), at, extent, List.of()),
        changed,
        List.of());
  }

  /**
   * Notes the target of a COPY before anything appears there, so that its night knows the export
   * even if the job's outcome is never known.
   */
  public JobRecord exporting(JobRecord job) {
    return switch (job.publication().orElseThrow()) {
      case Publication.SingleFile _, Publication.Folder _ ->
          published(exported(job, JobReceipt.UNSEEN));
      case Publication.IcebergSnapshot _, Publication.IcebergRename _ -> job;
    };
  }

  /** Notes the state in which a COPY has left its target. */
  public static JobRecord exported(JobRecord job, String state) {
    if (job.receipt().isEmpty() || job.publication().isEmpty()) {
      return job;
    }
    JobReceipt begun = job.receipt().get();
    Publication target = job.publication().get();
    String name = JobReceipt.nameOfExport(target.url(), target instanceof Publication.SingleFile);
    return job.with(
        new JobReceipt(
            begun.readAt(),
            begun.reads(),
            0,
            WriteExtent.ALL_ROWS.toString(),
            List.of(new JobReceipt.Write(name, JobReceipt.ABSENT, state))));
  }

  /** Completes the receipt, once the tables' history has the job's changes. */
  public JobRecord published(JobRecord job) {
    return job.receipt()
        .filter(open -> open.publishedAt() == 0)
        .map(
            open ->
                new JobReceipt(
                    open.readAt(),
                    open.reads(),
                    names.objects().sequence().getAsLong(),
                    open.extent(),
                    open.writes().stream()
                        .map(
                            it ->
                                JobReceipt.isExport(it.name())
                                    ? it
                                    : new JobReceipt.Write(
                                        it.name(), it.before(), stateOf(it.name())))
                        .toList(),
                    open.appendedTo()))
        .map(job::with)
        .orElse(job);
  }

  private JobRecord publishing(
      JobRecord job, JobReceipt begun, Collection<String> changed, List<String> appendedTo) {
    ReceiptRequest request = ReceiptRequest.of(job.submission()).orElseThrow();
    List<JobReceipt.Write> writes = unchanged(changed);
    for (JobReceipt.Write write : writes) {
      if (discards(begun.extent(), write.name())) {
        request.requireDiscardable(write.name(), write.before());
      }
    }
    return job.with(
        new JobReceipt(begun.readAt(), begun.reads(), 0, begun.extent(), writes, appendedTo));
  }

  /** A transaction is checked at its COMMIT, where a copy that was only appended to catches up. */
  private boolean discards(String extent, String name) {
    Optional<CatalogTransaction> transaction = names.transaction();
    if (transaction.isEmpty()) {
      return WriteExtent.parse(extent).map(WriteExtent::discards).orElse(true);
    }
    return extent.equals(JobReceipt.COMMIT)
        && transaction.get().draftOf(name).origin().filter(it -> it.name().equals(name)).isEmpty();
  }

  private Collection<String> withDependents(JobRecord job, List<String> dropped) {
    return new NamespaceEditor(names, job.submission().principal()).withDependents(dropped, true);
  }

  private Map<String, String> readsOf(JobRecord job, List<String> pinned) {
    Stream<String> templates =
        Splitter.on('\0')
            .omitEmptyStrings()
            .splitToStream(
                job.submission().settings().getOrDefault(ReceiptRequest.TEMPLATES_SETTING, ""));
    // The rerun of an IF NOT EXISTS keeps its table, and so its columns, whatever rows it reads.
    boolean mayKeep = extentOf(job).equals(WriteExtent.IF_MISSING.toString());
    return Maps.toMap(
        Stream.concat(
                pinned.stream(),
                templates
                    .filter(name -> mayKeep || !pinned.contains(name))
                    .map(JobReceipt.COLUMNS::concat))
            .filter(name -> !PastTableName.isOne(JobReceipt.describedBy(name).orElse(name)))
            .iterator(),
        this::stateOf);
  }

  private List<JobReceipt.Write> unchanged(Collection<String> written) {
    return written.stream()
        .map(name -> new JobReceipt.Write(name, stateOf(name), stateOf(name)))
        .toList();
  }

  private static String extentOf(JobRecord job) {
    return job.submission().settings().getOrDefault(ReceiptRequest.EXTENT_SETTING, "");
  }
}
