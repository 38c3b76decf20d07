package io.stowage.model.external;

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
 */
public record ExternalOutput(
    ExternalSource target, String urlPrefix, String suffix, boolean singleFile, String firstLine) {
  /** The URL of the task's file with this number, from zero. */
  public String urlOf(int sequence) {
    return singleFile ? urlPrefix + suffix : "%s-%04d%s".formatted(urlPrefix, sequence, suffix);
  }
}
