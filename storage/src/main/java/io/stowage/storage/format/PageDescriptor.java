package io.stowage.storage.format;

import io.stowage.model.type.DataType;
import io.stowage.storage.encoding.ByteSource;
import java.util.List;

/**
 * Describes a page of a Parquet file well enough to skip or decode it. Parquet's page header says
 * much the same, but no checksum covers it, so our reader never reads it.
 *
 * @param body definition levels, which are never compressed, and then the values
 * @param expandedBytes the length of the values if they are compressed; otherwise zero
 */
public record PageDescriptor(
    ChecksummedRange body,
    ValueEncoding encoding,
    int levelBytes,
    int expandedBytes,
    MinMaxStatistics bounds) {
  /** How a page's values are encoded. Files store the position in this list. */
  public enum ValueEncoding {
    PLAIN,
    /** Of integers, or of the lengths of texts, whose bytes follow. */
    DELTA,
    /** Codes into the chunk's dictionary. */
    CODES,
    /** The chunk's dictionary itself, in plain encoding. */
    DICTIONARY,
    /** Not Parquet's: see {@link io.stowage.storage.encoding.NumericPageCodec}. */
    NUMERICS
  }

  /** Files hold positions in this list, so it may only grow at its end. */
  private static final List<ValueEncoding> ENCODINGS =
      List.of(
          ValueEncoding.PLAIN,
          ValueEncoding.DELTA,
          ValueEncoding.CODES,
          ValueEncoding.DICTIONARY,
          ValueEncoding.NUMERICS);

  public int rows() {
    return (int) (bounds.nulls() + bounds.values());
  }

  public boolean isCompressed() {
    return expandedBytes > 0;
  }

  /** The length of the values as they lie in the file. */
  public int storedBytes() {
    return body.length() - levelBytes;
  }

  static PageDescriptor read(DataType type, ByteSource in) {
    return new PageDescriptor(
        ChecksummedRange.read(in),
        ENCODINGS.get(in.takeByte()),
        in.takeCount(),
        in.takeCount(),
        MinMaxStatistics.read(type, in));
  }
}
