package io.stowage.storage.external;

import io.stowage.columns.vector.Batch;
import io.stowage.model.external.ExternalColumn;
import io.stowage.model.table.Field;
import io.stowage.storage.disk.DiskErrors;
import io.stowage.storage.objectstore.DurableFolders;
import io.stowage.storage.write.PortableParquetWriter;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.UUID;

/** Writes batches, in their order, as a Parquet file that appears only when it is finished. */
public final class ParquetExportWriter implements AutoCloseable {
  private final Path path;
  private final Path unfinished;
  private final FileChannel channel;
  private final PortableParquetWriter writer;

  /** Starts a file that will replace whatever is at {@code path}. */
  public ParquetExportWriter(Path path, List<Field> fields) {
    this.path = path;
    // Another export of the same table may be running.
    this.unfinished =
        path.resolveSibling(".%s.%s.unfinished".formatted(path.getFileName(), UUID.randomUUID()));
    this.writer =
        new PortableParquetWriter(
            fields.stream().map(field -> new ExternalColumn(field.name(), field.type())).toList(),
            this::append);
    try {
      this.channel =
          FileChannel.open(unfinished, StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE);
    } catch (IOException e) {
      throw DiskErrors.of("create " + path, e);
    }
  }

  public void write(Batch batch) {
    writer.write(batch);
  }

  public void finish() {
    writer.finish();
    try {
      channel.force(true);
      channel.close();
      Files.move(unfinished, path, StandardCopyOption.ATOMIC_MOVE);
      DurableFolders.sync(path.toAbsolutePath().resolveSibling(""));
    } catch (IOException e) {
      throw DiskErrors.of("write " + path, e);
    }
  }

  private void append(ByteBuffer bytes) {
    try {
      while (bytes.hasRemaining()) {
        channel.write(bytes);
      }
    } catch (IOException e) {
      throw DiskErrors.of("write " + path, e);
    }
  }

  /** Leaves nothing behind unless the file was finished. */
  @Override
  public void close() {
    try (channel) {
      Files.deleteIfExists(unfinished);
    } catch (IOException e) {
      throw DiskErrors.of("delete " + unfinished, e);
    }
  }
}
