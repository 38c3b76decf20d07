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
import java.util.zip.CRC32;

/**
 * The index that our reader uses instead of Parquet's footer. It is stored just before that footer,
 * where other readers ignore it. Together with the row groups' directories it puts every byte that
 * we decode under a checksum:
 *
 * <pre>
 * PAR1
 * for each row group:  pages of field 0, ..., pages of field n, directory
 * index, its length, CRC-32 of the index and of everything after the CRC
 * Parquet's footer, its length, PAR1
 * </pre>
 */
public record DataFileIndex(
    VerifiedFileLayout stamp, List<ColumnStorageType> columns, List<RowGroupDescriptor> groups) {
  /** "PAR1", which starts and ends a file. */
  public static final int MAGIC = 0x31524150;

  /**
   * The length of the two integers that follow the index, and of the two that follow the footer.
   */
  public static final int TRAILER_BYTES = 2 * Integer.BYTES;

  /** No index or footer is longer, so a damaged length cannot exhaust the memory of a reader. */
  public static final int MAX_PART_BYTES = 32 << 20;

  private static final int FIRST_VERSION = 1;

  /** Adds a byte for each column. A file without narrow columns is written in the first version. */
  private static final int VERSION_WITH_NARROW_COLUMNS = 2;

  /** Adds an id for each column. Only tables whose fields were altered have such files. */
  private static final int VERSION_WITH_FIELD_IDS = 3;

  public long rows() {
    return groups.stream().mapToLong(RowGroupDescriptor::rows).sum();
  }

  /** Encodes the end of a file: this index, and then the standard Parquet {@code footer}. */
  public byte[] tail(byte[] footer) {
    ByteSink out = new ByteSink();
    boolean anyNarrow = columns.stream().anyMatch(ColumnStorageType::narrow);
    int withoutIds = anyNarrow ? VERSION_WITH_NARROW_COLUMNS : FIRST_VERSION;
    int version = stamp.fieldIds().isEmpty() ? withoutIds : VERSION_WITH_FIELD_IDS;
    out.putByte(version);
    stamp.write(out);
    if (version != FIRST_VERSION) {
      columns.forEach(column -> column.write(out));
    }
    out.putVarint(groups.size());
    groups.forEach(group -> group.write(stamp.types(), out));
    out.putInt(out.size());
    int checksum = out.claim(Integer.BYTES);
    out.put(footer);
    out.putInt(footer.length);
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
    if (version < FIRST_VERSION || version > VERSION_WITH_FIELD_IDS) {
      throw new StowageException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "file %s has format version %d; upgrade this worker to read it".formatted(file, version));
    }
    VerifiedFileLayout stamp = VerifiedFileLayout.read(in, version >= VERSION_WITH_FIELD_IDS);
    List<ColumnStorageType> columns = new ArrayList<>();
    for (DataType type : stamp.types()) {
      columns.add(
          version == FIRST_VERSION
              ? ColumnStorageType.full(type)
              : ColumnStorageType.read(type, in));
    }
    RowGroupDescriptor[] groups = new RowGroupDescriptor[in.takeCount()];
    Arrays.setAll(groups, _ -> RowGroupDescriptor.read(stamp.types(), in));
    return new DataFileIndex(stamp, columns, List.of(groups));
  }
}
