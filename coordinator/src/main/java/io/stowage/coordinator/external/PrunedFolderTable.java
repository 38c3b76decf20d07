package io.stowage.coordinator.external;

import io.stowage.model.external.ExternalFile;
import io.stowage.model.external.ExternalSource;
import io.stowage.model.external.ExternalTableName;
import io.stowage.model.external.Location;
import io.stowage.model.external.StoredObject;
import io.stowage.model.plan.Scan;
import io.stowage.model.table.Table;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.stream.Stream;

/**
 * A folder with too many files to list for every query. Its columns are those of a sample, and only
 * the {@code name=value} folders that a scan's filter lets pass are listed.
 */
final class PrunedFolderTable implements ExternalTable {
  private final ListedFilesTable sample;
  private final List<ExternalFile> folders;
  private final Function<List<String>, List<StoredObject>> listing;
  private final ReentrantLock lock = new ReentrantLock();
  private final Set<String> listed = new HashSet<>();
  private volatile List<ExternalFile> files = List.of();
  private volatile Table table;

  /** {@code listing} gives the files in some of the survey's folders. */
  PrunedFolderTable(
      ExternalTableName call,
      Location location,
      PartitionFolderSurvey survey,
      Function<List<String>, List<StoredObject>> listing,
      LongSupplier nanos) {
    this.sample =
        ListedFilesTable.ofSample(call, location, survey.sample(), survey.exampleUrls(), nanos);
    this.folders =
        sample.filesOf(survey.folders().stream().map(url -> new StoredObject(url, 0, "")).toList());
    this.listing = listing;
    this.table = sample.table();
  }

  @Override
  public Table table() {
    return table;
  }

  @Override
  public void prepareFor(List<Scan> scans) {
    lock.lock();
    try {
      List<String> wanted =
          scans.stream()
              .flatMap(scan -> ConstantColumnPruner.prune(folders, scan).stream())
              .map(folder -> folder.object().url())
              .filter(url -> !listed.contains(url))
              .distinct()
              .toList();
      if (wanted.isEmpty()) {
        return;
      }
      List<StoredObject> found = CancellableIo.call(() -> listing.apply(wanted));
      sample.requireSameFolders(found);
      listed.addAll(wanted);
      files =
          Stream.concat(files.stream(), sample.filesOf(found).stream())
              .sorted(Comparator.comparing(file -> file.object().url()))
              .toList();
      if (!files.isEmpty()) {
        table = sample.tableOf(sample.table().name(), files);
      }
    } finally {
      lock.unlock();
    }
  }

  @Override
  public List<ExternalFile> files(Scan scan) {
    scan.fields().forEach(sample::requireReadable);
    prepareFor(List.of(scan));
    return files.isEmpty() ? List.of() : ConstantColumnPruner.prune(files, scan);
  }

  @Override
  public ExternalSource source() {
    return sample.source();
  }

  @Override
  public boolean makesClaims() {
    return sample.makesClaims() || sample.cutsText(files);
  }

  @Override
  public List<String> notes() {
    return sample.notes();
  }

  @Override
  public List<String> notices() {
    return sample.notices();
  }
}
