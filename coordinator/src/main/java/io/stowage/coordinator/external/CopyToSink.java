package io.stowage.coordinator.external;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import io.stowage.catalog.job.JobReceipt;
import io.stowage.catalog.job.Publication;
import io.stowage.catalog.job.ReceiptRequest;
import io.stowage.columns.vector.Batch;
import io.stowage.model.external.ExternalColumn;
import io.stowage.model.external.ExternalFileFormat;
import io.stowage.model.external.ExternalOutput;
import io.stowage.model.external.ExternalSource;
import io.stowage.model.external.WrittenObject;
import io.stowage.model.type.ScaleRange;
import io.stowage.sql.statement.SqlStatement;
import io.stowage.storage.external.ExternalFileWriter;
import io.stowage.storage.external.FolderMarkers;
import io.stowage.storage.external.FolderPartitionWriter;
import io.stowage.storage.objectstore.ConcurrentFileActions;
import io.stowage.storage.objectstore.ObjectStore;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.IntStream;

/**
 * The output of {@code COPY ... TO 'url'}. Tasks write files that nobody can see, so a task that
 * fails or is run twice leaves nothing visible.
 */
public final class CopyToSink implements ExternalSink {
  private final SqlStatement.CopyToLocation copy;
  private final String firstLine;
  private final String job;
  private final Optional<ReceiptRequest> receipt;
  private final ObjectStore store;
  private final CopyFolder folder;

  /** Tells this attempt's files from those of any other. */
  private final String id = UUID.randomUUID().toString().substring(24);

  /** Present if the folder is new, and can appear in one step. */
  private final Optional<StagedFolder> staged;

  private ExternalSource target;
  private List<WrittenObject> files = List.of();
  private String witness = "";
  private String replacedVersion = "";
  private String ownVersion = "";

  /**
   * Fails at once if the folder is taken, or its store cannot fence a publication.
   *
   * @param firstLine the header of CSV files, or nothing
   * @param job a text that all attempts of the job share
   */
  public CopyToSink(
      SqlStatement.CopyToLocation copy,
      ExternalSource target,
      String firstLine,
      String job,
      Optional<ReceiptRequest> receipt) {
    this.receipt = receipt;
    this.copy = copy;
    this.target = target;
    this.firstLine = firstLine;
    this.job = job;
    this.store = ObjectStore.of(target.location());
    this.folder = new CopyFolder(store, copy.url());
    if (copy.isSingleFile()) {
      // Once the file has appeared, a folder that cannot be synced would keep the job from ending.
      store.sync(copy.url());
      if (!copy.overwrite()) {
        var _ = FilePublication.requireAbsent(store, copy.url());
      }
    } else {
      // Another COPY may be changing the markers, which OVERWRITE need not read yet.
      folder.requireReplaceable(
          copy.overwrite()
              || folder.mayReplace(
                  folder.marker(FolderMarkers.INCOMPLETE),
                  folder.marker(FolderMarkers.SUCCESS),
                  false,
                  job));
      store.requireSafeDeletion(copy.url());
    }
    this.staged =
        StagedFolder.of(folder, id)
            .filter(
                _ ->
                    !copy.isSingleFile()
                        && copy.partitionBy().isEmpty()
                        && !store.isFolder(copy.url()));
  }

  @Override
  public List<Integer> fieldsWithoutScale() {
    return IntStream.range(0, target.columns().size())
        .filter(_ -> target.format() instanceof ExternalFileFormat.Parquet)
        .filter(field -> ScaleRange.isMeasuredFor(target.columns().get(field).type()))
        .boxed()
        .toList();
  }

  @Override
  public void chooseScales(Map<Integer, ScaleRange> measured) {
    List<ExternalColumn> columns = new ArrayList<>(target.columns());
    measured.forEach(
        (field, scales) ->
            columns.set(field, new ExternalColumn(columns.get(field).name(), scales.decimal())));
    target = new ExternalSource(target.location(), target.format(), columns);
  }

  @Override
  public ExternalOutput outputOf(int task) {
    return copy.isSingleFile()
        ? new ExternalOutput(target, copy.url(), "", true, firstLine)
        : new ExternalOutput(
            target,
            "%s%05d"
                .formatted(
                    staged.map(StagedFolder::partPrefix).orElseGet(() -> folder.partPrefix(id)),
                    task),
            target.format() instanceof ExternalFileFormat.Csv csv
                ? FolderMarkers.markOf(csv.delimiter()) + copy.suffix()
                : copy.suffix(),
            false,
            firstLine,
            copy.partitionBy().stream()
                .map(Lists.transform(target.columns(), ExternalColumn::name)::indexOf)
                .toList());
  }

  @Override
  public Optional<Publication> prepare(List<WrittenObject> written) {
    if (files.isEmpty()) {
      files = written.isEmpty() ? emptyFile() : written;
    }
    if (!copy.isSingleFile()) {
      requireDiscardable();
      return Optional.of(ofFolder());
    }
    replacedVersion =
        copy.overwrite()
            ? FilePublication.versionAt(store, copy.url())
            : FilePublication.requireAbsent(store, copy.url());
    // It looks second, so a file that comes between the two looks fails one of their checks.
    requireDiscardable();
    if (ownVersion.isEmpty()) {
      ownVersion = FilePublication.versionOf(store, Iterables.getOnlyElement(files));
    }
    if (witness.isEmpty()) {
      witness = FilePublication.newWitness(store, Iterables.getOnlyElement(files), replacedVersion);
    }
    return Optional.of(ofFile().file());
  }

  private void requireDiscardable() {
    receipt.ifPresent(request -> ExportStates.requireDiscardable(store, copy, request));
  }

  private FilePublication ofFile() {
    return new FilePublication(
        new Publication.SingleFile(
            target.location().name(),
            copy.url(),
            rows(),
            files.getFirst().token(),
            replacedVersion,
            witness,
            ownVersion,
            copy.overwrite()
                && receipt
                    .filter(
                        it -> !it.mayDiscardAnyStateOf(JobReceipt.nameOfExport(copy.url(), true)))
                    .isPresent()),
        store);
  }

  private Publication.Folder ofFolder() {
    return new Publication.Folder(
        target.location().name(), copy.url(), rows(), id, files.size(), false);
  }

  private long rows() {
    return files.stream().mapToLong(WrittenObject::rows).sum();
  }

  /** A reader needs a file to learn the columns from, at the depth of other COPYs' partitions. */
  private List<WrittenObject> emptyFile() {
    ExternalOutput output = FolderPartitionWriter.outputOfNulls(outputOf(0));
    try (var writer = new ExternalFileWriter(output, ExternalFileWriter.CsvEncoder.NONE)) {
      writer.write(Batch.allNull(target.columns().stream().map(ExternalColumn::type).toList(), 0));
      return writer.finish();
    }
  }

  @Override
  public StartedPublication.Outcome publish(Runnable requireOwner, Runnable noteAppeared) {
    if (copy.isSingleFile()) {
      return ofFile().publish(requireOwner);
    }
    var publication = new FolderPublication(ofFolder(), store, job, requireOwner, noteAppeared);
    return staged.isPresent()
        ? publication.publishStaged(staged.get(), files, copy.overwrite(), this::requireDiscardable)
        : publication.publish(files, copy.overwrite(), this::requireDiscardable);
  }

  @Override
  public void abandon() {
    if (copy.isSingleFile() && !files.isEmpty()) {
      ConcurrentFileActions.cleanUp(ofFile()::discard);
    }
  }

  /** The pending files of a single URL are for the job's next owner to settle. */
  @Override
  public void discardPending() {
    staged.ifPresent(it -> ConcurrentFileActions.cleanUp(it::discard));
    if (!copy.isSingleFile()) {
      ConcurrentFileActions.cleanUp(
          () -> {
            if (copy.partitionBy().isEmpty()) {
              store.discardPending(folder.partPrefix(id));
            } else {
              store.discardPendingAtAnyDepth(
                  folder.partPrefix(id), Lists.transform(files, WrittenObject::url));
            }
          });
    }
  }
}
