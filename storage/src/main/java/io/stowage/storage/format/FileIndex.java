package io.stowage.storage.format;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.table.FileId;
import io.stowage.storage.encoding.ByteSink;
import io.stowage.storage.encoding.ByteSource;
import io.stowage.storage.encoding.Words;
import java.util.Arrays;
import java.util.List;
import java.util.zip.CRC32;

/**
 * Our reader's way into a file. It lies just before Parquet's footer, where other readers ignore
 * it, and with the directories it puts every byte that we decode under a checksum:
 *
 * <pre>
 * PAR1
 * for each row group:  pages of field 0, ..., pages of field n, directory
 * index, its length, CRC-32 of the index and of everything after the CRC
 * Parquet's footer, its length, PAR1
 * </pre>
 */
public record FileIndex(Stamp stamp, List<RowGroup> groups) {
  /** "PAR1", which starts and ends a file. */
  public static final int MAGIC = 0x31524150;

  /** The length of either pair of numbers: the one after the index, or the one after the footer. */
  public static final int SEAL_BYTES = 2 * Integer.BYTES;

  /** No index or footer is longer, so a damaged length cannot exhaust the memory of a reader. */
  public static final int MAX_PART_BYTES = 32 << 20;

  private static final int VERSION = 1;

  public long rows() {
    return groups.stream().mapToLong(RowGroup::rows).sum();
  }

  /** The end of a file: this index, and the {@code footer} that Parquet prescribes. */
  public byte[] tail(byte[] footer) {
    ByteSink out = new ByteSink();
    out.putByte(VERSION);
    stamp.write(out);
    out.putVarint(groups.size());
    groups.forEach(group -> group.write(stamp.types(), out));
    out.putInt(out.size());
    int checksum = out.claim(Integer.BYTES);
    out.put(footer);
    out.putInt(footer.length);
    out.putInt(MAGIC);
    Words.putInt(out.array(), checksum, checksumOf(out.array(), 0, checksum, out.size()));
    return out.toArray();
  }

  /** The checksum of the tail {@code bytes[from, to)}, which keeps it at {@code hole}. */
  public static int checksumOf(byte[] bytes, int from, int hole, int to) {
    CRC32 checksum = new CRC32();
    checksum.update(bytes, from, hole - from);
    checksum.update(bytes, hole + Integer.BYTES, to - hole - Integer.BYTES);
    return (int) checksum.getValue();
  }

  public static FileIndex read(FileId file, ByteSource in) {
    int version = in.takeByte();
    if (version != VERSION) {
      throw new StowageException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "file %s has format version %d; upgrade this worker to read it".formatted(file, version));
    }
    Stamp stamp = Stamp.read(in);
    RowGroup[] groups = new RowGroup[in.takeCount()];
    Arrays.setAll(groups, _ -> RowGroup.read(stamp.types(), in));
    return new FileIndex(stamp, List.of(groups));
  }
}
