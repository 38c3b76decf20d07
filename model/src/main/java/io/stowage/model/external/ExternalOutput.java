package io.stowage.model.external;

import java.util.List;

/**
 * The files that one task writes outside the cluster. They stay invisible until the coordinator
 * publishes them.
 *
 * @param target where and in which format, with a column for each field written
 * @param urlPrefix the start of each file's URL, which a sequence number and the suffix follow
 * @param suffix such as {@code .parquet}. CSV is compressed if the URL ends in {@code .gz} or
 *     {@code .zst}.
 * @param singleFile whether the task writes just one file, without a sequence number
 * @param firstLine the header of each CSV file with its line break, or nothing
 * @param partitionColumns for each field of an Iceberg partition spec, the position of a column of
 *     the rows. A column beyond those of the target has one value in each file. Any other is the
 *     key of the write's buckets, and has one bucket in each file. Of a COPY, they are the columns
 *     that name its subfolders.
 */
public record ExternalOutput(
    ExternalSource target,
    String urlPrefix,
    String suffix,
    boolean singleFile,
    String firstLine,
    List<Integer> partitionColumns) {
  public ExternalOutput {
    partitionColumns = List.copyOf(partitionColumns);
  }

  /** Files that are not divided into partitions. */
  public ExternalOutput(
      ExternalSource target,
      String urlPrefix,
      String suffix,
      boolean singleFile,
      String firstLine) {
    this(target, urlPrefix, suffix, singleFile, firstLine, List.of());
  }

  /** The files of the task's partition with this number, from zero. */
  public ExternalOutput ofPartition(int number) {
    return new ExternalOutput(target, urlPrefix + "-" + number, suffix, singleFile, firstLine);
  }

  /**
   * The same for a COPY, with the path of the partition's folders. Its files' names tell how deep
   * they lie.
   */
  public ExternalOutput inFolders(List<String> folders, int number) {
    String prefix =
        "%s/%s/%s-%d_%05d"
            .formatted(
                ExternalUrls.folderOf(urlPrefix),
                String.join("/", folders),
                ExternalUrls.nameOf(urlPrefix),
                folders.size(),
                number);
    return new ExternalOutput(target, prefix, suffix, singleFile, firstLine);
  }

  /** The URL of the task's file with this number, from zero. */
  public String urlOf(int sequence) {
    return singleFile ? urlPrefix + suffix : "%s-%04d%s".formatted(urlPrefix, sequence, suffix);
  }
}
