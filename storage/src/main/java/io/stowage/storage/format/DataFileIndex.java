package io.stowage.storage.format;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.table.FileId;
import io.stowage.model.type.DataType;
import io.stowage.storage.encoding.ByteSink;
import io.stowage.storage.encoding.ByteSource;
import io.stowage.storage.encoding.LittleEndianBytes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.zip.CRC32;

/**
 * The end of a stored file. Together with the row groups' directories it puts every byte of the
 * file under a checksum. docs/file-format.md has the details.
 *
 * <pre>
 * for each row group:  pages of field 0, ..., pages of field n, directory
 * index, its length, CRC-32 of the index and of everything after the CRC
 * STOW
 * </pre>
 *
 * <p>Clusters up to version 5 wrote Parquet, with this index before Parquet's footer.
 *
 * @param parquetColumns how each column is stored, if the file is such a one
 */
public record DataFileIndex(
    VerifiedFileLayout stamp,
    Optional<List<ColumnStorageType>> parquetColumns,
    List<RowGroupDescriptor> groups) {
  /** "STOW", which ends a file that is not Parquet. */
  public static final int MAGIC = 0x574F5453;

  /**
   * The length of the two integers that follow the index, and of the two that follow the footer.
   */
  public static final int TRAILER_BYTES = 2 * Integer.BYTES;

  /** No index or footer is longer, so a damaged length cannot exhaust the memory of a reader. */
  public static final int MAX_PART_BYTES = 32 << 20;

  /** The second version adds a byte for each column, which says whether it is narrow. */
  private static final int FIRST_VERSION = 1;

  /** Adds an id for each column. Only tables whose fields were altered have such files. */
  private static final int VERSION_WITH_FIELD_IDS = 3;

  /** The first that is not Parquet. */
  private static final int VERSION_WITH_OWN_PAGES = 4;

  public long rows() {
    return groups.stream().mapToLong(RowGroupDescriptor::rows).sum();
  }

  /** Encodes the end of a file. */
  public static byte[] encode(VerifiedFileLayout stamp, List<RowGroupDescriptor> groups) {
    ByteSink out = new ByteSink();
    out.putByte(VERSION_WITH_OWN_PAGES);
    out.putByte(stamp.fieldIds().isEmpty() ? 0 : 1);
    stamp.write(out);
    out.putVarint(groups.size());
    groups.forEach(group -> group.write(stamp.types(), out));
    out.putInt(out.size());
    int checksum = out.claim(Integer.BYTES);

    out.putInt(MAGIC);
    LittleEndianBytes.putInt(
        out.array(), checksum, checksumOf(out.array(), 0, checksum, out.size()));
    return out.toArray();
  }

  /**
   * Computes the checksum of {@code bytes[from, to)}, leaving out the four bytes at {@code hole}
   * where it is stored.
   */
  public static int checksumOf(byte[] bytes, int from, int hole, int to) {
    CRC32 checksum = new CRC32();
    checksum.update(bytes, from, hole - from);
    checksum.update(bytes, hole + Integer.BYTES, to - hole - Integer.BYTES);
    return (int) checksum.getValue();
  }

  public static DataFileIndex read(FileId file, ByteSource in) {
    int version = in.takeByte();
    if (version < FIRST_VERSION || version > VERSION_WITH_OWN_PAGES) {
      throw new StowageException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "file %s has format version %d; upgrade this worker to read it".formatted(file, version));
    }
    if (version == VERSION_WITH_OWN_PAGES) {
      VerifiedFileLayout stamp = VerifiedFileLayout.read(in, in.takeByte() == 1);
      return new DataFileIndex(stamp, Optional.empty(), readGroups(stamp, in));
    }
    VerifiedFileLayout stamp = VerifiedFileLayout.read(in, version >= VERSION_WITH_FIELD_IDS);
    List<ColumnStorageType> columns = new ArrayList<>();
    for (DataType type : stamp.types()) {
      columns.add(
          version == FIRST_VERSION
              ? ColumnStorageType.full(type)
              : ColumnStorageType.read(type, in));
    }
    return new DataFileIndex(stamp, Optional.of(columns), readGroups(stamp, in));
  }

  private static List<RowGroupDescriptor> readGroups(VerifiedFileLayout stamp, ByteSource in) {
    RowGroupDescriptor[] groups = new RowGroupDescriptor[in.takeCount()];
    Arrays.setAll(groups, _ -> RowGroupDescriptor.read(stamp.types(), in));
    return List.of(groups);
  }
}
