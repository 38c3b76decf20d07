package io.stowage.coordinator.external;

import io.stowage.model.external.ExternalTableName;
import io.stowage.model.external.StoredObject;
import io.stowage.model.limit.ListingLimit;
import io.stowage.storage.external.ImportFileFormat;
import io.stowage.storage.external.LocalFiles;
import java.util.List;

/**
 * Files of a client's own machine, which it needs no location to read.
 *
 * @param starts only folders below one of these add columns
 * @param notes on the files that were left out
 */
public record LocalFileSet(List<StoredObject> files, List<String> starts, List<String> notes) {
  public static LocalFileSet list(List<String> urls, List<String> starts) {
    PinnedFiles pinned = new PinnedFiles();
    List<StoredObject> files =
        ExternalFileLister.list(LocalFiles.LOCATION, urls, pinned, ListingLimit.UNTIMED);
    return new LocalFileSet(files, starts, pinned.notes().toList());
  }

  public boolean isParquet() {
    return ImportFileFormat.of(files.getFirst()) == ImportFileFormat.PARQUET;
  }

  /** Opens them as a coordinator would, with types from a sample of CSV, which may be split. */
  public ExternalTable openQuickly(ExternalTableName call) {
    return open(call, CsvTrust.SAMPLE_AND_CUTS);
  }

  /** Opens them with the types that suit all rows. Each file is to be read whole. */
  public ExternalTable openThoroughly(ExternalTableName call) {
    return open(call, CsvTrust.NOTHING);
  }

  private ExternalTable open(ExternalTableName call, CsvTrust trust) {
    return ListedFilesTable.open(
        call, () -> files, LocalFiles.LOCATION, starts, trust, ListingLimit.UNTIMED);
  }
}
