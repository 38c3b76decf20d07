package io.stowage.storage.external;

import io.stowage.columns.vector.Batch;
import io.stowage.columns.vector.LongVector;
import io.stowage.columns.vector.TextVector;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.external.ExternalColumn;
import io.stowage.model.external.ExternalFile;
import io.stowage.model.external.ExternalFileFormat;
import io.stowage.model.external.ExternalSource;
import io.stowage.model.external.ExternalSplit;
import io.stowage.model.external.IcebergDeleteFile;
import io.stowage.model.external.Location;
import io.stowage.model.limit.RowSizeAndCancellationGuard;
import io.stowage.model.type.DataType;
import io.stowage.storage.objectstore.ObjectReader;
import io.stowage.storage.objectstore.ObjectStore;
import java.io.ByteArrayInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalInt;
import java.util.zip.CRC32;
import org.roaringbitmap.longlong.Roaring64NavigableMap;

/**
 * The positions of the deleted rows of one Iceberg data file, from its position delete files and
 * its deletion vector. They take at most one bit for each row of the file.
 */
final class DeletedPositions {
  /** The columns of a position delete file, with the ids that Iceberg reserves for them. */
  private static final List<ExternalColumn> COLUMNS =
      List.of(
          new ExternalColumn("file_path", DataType.TEXT, OptionalInt.of(Integer.MAX_VALUE - 101)),
          new ExternalColumn("pos", DataType.BIGINT, OptionalInt.of(Integer.MAX_VALUE - 102)));

  private static final int BITMAP_MAGIC = 0xD1D33964;

  private final Roaring64NavigableMap positions = new Roaring64NavigableMap();

  private long retainedBytes;

  private DeletedPositions() {}

  static DeletedPositions of(Location location, List<IcebergDeleteFile> files) {
    DeletedPositions deleted = new DeletedPositions();
    for (IcebergDeleteFile file : files) {
      switch (file) {
        case IcebergDeleteFile.Positions listed -> deleted.add(location, listed);
        case IcebergDeleteFile.PositionBitmap bitmap -> deleted.add(location, bitmap);
        case IcebergDeleteFile.Keys _ -> {}
      }
    }
    deleted.retainedBytes = deleted.positions.getLongSizeInBytes();
    return deleted;
  }

  /** The rows of a batch that are not deleted, given the position of its first. */
  Batch remove(Batch batch, long firstPosition) {
    int[] kept = new int[batch.rows()];
    int count = 0;
    for (int row = 0; row < kept.length; row++) {
      kept[count] = row;
      count += positions.contains(firstPosition + row) ? 0 : 1;
    }
    return count == kept.length ? batch : batch.select(kept, count);
  }

  long retainedBytes() {
    return retainedBytes;
  }

  private void add(Location location, IcebergDeleteFile.Positions file) {
    byte[] wanted = file.dataFilePath().getBytes(StandardCharsets.UTF_8);
    try (ExternalSplitReader reader =
        ExternalSplitReader.open(
            new ExternalSource(location, ExternalFileFormat.PARQUET, COLUMNS),
            ExternalSplit.whole(ExternalFile.of(file.object())),
            List.of(0, 1))) {
      for (Batch batch = reader.next(); batch != null; batch = reader.next()) {
        RowSizeAndCancellationGuard.checkCancelled();
        TextVector paths = (TextVector) batch.column(0);
        LongVector rows = (LongVector) batch.column(1);
        if (paths.nullCount() + rows.nullCount() > 0) {
          throw damaged(file, "it lacks a path or a position");
        }
        for (int i = 0; i < batch.rows(); i++) {
          if (Arrays.equals(
              paths.bytes(), paths.start(i), paths.end(i), wanted, 0, wanted.length)) {
            positions.addLong(rows.values()[i]);
          }
        }
      }
    }
  }

  /** The blob has its length, a magic number, a portable bitmap, and a CRC-32 of those last two. */
  private void add(Location location, IcebergDeleteFile.PositionBitmap file) {
    int checked = file.length() - 2 * Integer.BYTES;
    if (checked < Integer.BYTES || file.offset() + file.length() > file.object().size()) {
      throw damaged(file, "its deletion vector is not where the manifest says");
    }
    ByteBuffer blob;
    try (ObjectReader reader = ObjectStore.of(location).open(file.object())) {
      blob = ByteBuffer.wrap(reader.read(file.offset(), file.length()));
    }
    CRC32 checksum = new CRC32();
    checksum.update(blob.array(), Integer.BYTES, checked);
    if (blob.getInt() != checked
        || blob.getInt() != BITMAP_MAGIC
        || blob.getInt(Integer.BYTES + checked) != (int) checksum.getValue()) {
      throw damaged(file, "its deletion vector fails its checksum");
    }
    Roaring64NavigableMap bitmap = new Roaring64NavigableMap();
    try {
      bitmap.deserializePortable(
          new DataInputStream(
              new ByteArrayInputStream(blob.array(), blob.position(), blob.remaining())));
    } catch (IOException e) {
      throw damaged(file, "its deletion vector is no bitmap: " + e.getMessage());
    }
    positions.or(bitmap);
  }

  private static StowageException damaged(IcebergDeleteFile file, String problem) {
    return new StowageException(
        SqlState.BAD_COPY_FILE_FORMAT,
        "the delete file %s is damaged: %s".formatted(file.object().url(), problem));
  }
}
