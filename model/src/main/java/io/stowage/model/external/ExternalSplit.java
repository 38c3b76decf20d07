package io.stowage.model.external;

/**
 * A range of a file's bytes. It stands for the Parquet row groups whose middle lies in the range,
 * or the lines that start in it, so ranges that cover a file give each of its rows once.
 */
public record ExternalSplit(ExternalFile file, long offset, long length) {
  public static ExternalSplit whole(ExternalFile file) {
    return new ExternalSplit(file, 0, file.object().size());
  }

  public long end() {
    return offset + length;
  }

  public boolean isWhole() {
    return length == file.object().size();
  }
}
