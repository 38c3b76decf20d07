package io.stowage.storage.external;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.github.luben.zstd.ZstdOutputStream;
import io.stowage.columns.vector.Batch;
import io.stowage.model.external.CsvReadOptions;
import io.stowage.model.external.ExternalColumn;
import io.stowage.model.external.ExternalFileFormat;
import io.stowage.model.external.ExternalOutput;
import io.stowage.model.external.WrittenObject;
import io.stowage.model.table.Field;
import io.stowage.model.table.FieldStatistics;
import io.stowage.storage.disk.DiskErrors;
import io.stowage.storage.objectstore.ObjectStore;
import io.stowage.storage.objectstore.PendingObject;
import io.stowage.storage.write.PortableParquetWriter;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.GZIPOutputStream;
import org.jspecify.annotations.Nullable;

/**
 * Writes one task's rows, in their order, as external files that stay invisible until they are
 * published. It starts a file with the first row, and another whenever one is large. For one
 * thread.
 */
public final class ExternalFileWriter implements ExternalRowWriter {
  private static final long FILE_BYTES = 256 << 20;
  private static final int BUFFER_BYTES = 1 << 16;

  /**
   * An estimate of the memory that it takes: a row group, and a part of an upload with its copy.
   */
  static final long RETAINED_BYTES = PortableParquetWriter.GROUP_BYTES + (24 << 20);

  /** Writes rows as lines of CSV. */
  public interface CsvEncoder {
    /** For a writer that is given no rows, or writes Parquet. */
    CsvEncoder NONE =
        (_, _, _, _) -> {
          throw new IllegalStateException("this writer cannot encode CSV");
        };

    void encode(Batch rows, List<Field> fields, ExternalFileFormat.Csv format, OutputStream out)
        throws IOException;
  }

  private final ExternalOutput output;
  private final CsvEncoder csvEncoder;
  private final ObjectStore store;
  private final List<WrittenObject> finished = new ArrayList<>();
  private @Nullable OpenFile open;

  public ExternalFileWriter(ExternalOutput output, CsvEncoder csvEncoder) {
    this.output = output;
    this.csvEncoder = csvEncoder;
    this.store = ObjectStore.of(output.target().location());
  }

  /** Takes rows with one column for each of the target's. Even an empty batch starts a file. */
  @Override
  public void write(Batch batch) {
    String url = output.urlOf(finished.size());
    try {
      if (open == null) {
        open = new OpenFile(url, store.create(url));
      }
      open.write(batch);
    } catch (IOException e) {
      throw DiskErrors.of("write " + url, e);
    }
    if (open.size >= FILE_BYTES && !output.singleFile()) {
      finishFile();
    }
  }

  @Override
  public long retainedBytes() {
    return RETAINED_BYTES;
  }

  @Override
  public List<WrittenObject> finish() {
    finishFile();
    return List.copyOf(finished);
  }

  private void finishFile() {
    try (OpenFile file = open) {
      open = null;
      if (file != null) {
        finished.add(file.finish());
      }
    } catch (IOException e) {
      throw DiskErrors.of("write " + output.urlOf(finished.size()), e);
    }
  }

  /** Discards the file that is open. Finished ones are the coordinator's to publish or discard. */
  @Override
  public void close() {
    if (open != null) {
      open.close();
    }
  }

  /** As a stream, it takes the bytes that are stored, after any compression. */
  private final class OpenFile extends OutputStream {
    private final String url;
    private final PendingObject object;
    private final List<Field> fields;
    private @Nullable PortableParquetWriter parquet;
    private @Nullable OutputStream text;
    private long size;
    private long rows;

    OpenFile(String url, PendingObject object) {
      this.url = url;
      this.object = object;
      this.fields = output.target().columns().stream().map(ExternalColumn::field).toList();
    }

    void write(Batch batch) throws IOException {
      rows += batch.rows();
      switch (output.target().format()) {
        case ExternalFileFormat.Parquet _ -> {
          parquet =
              parquet == null
                  ? new PortableParquetWriter(output.target().columns(), this::append)
                  : parquet;
          parquet.write(batch);
        }
        case CsvReadOptions _, ExternalFileFormat.JsonLines _, ExternalFileFormat.PostgresRows _ ->
            throw new IllegalArgumentException("a format for reading");
        case ExternalFileFormat.Csv csv -> {
          if (text == null) {
            text = compressed();
            text.write(output.firstLine().getBytes(UTF_8));
          }
          if (batch.rows() > 0) {
            csvEncoder.encode(batch, fields, csv, text);
          }
        }
      }
    }

    /** Closing the result ends the compressed stream, and leaves this one open. */
    private OutputStream compressed() throws IOException {
      OutputStream stored =
          new BufferedOutputStream(this, BUFFER_BYTES) {
            @Override
            public void close() throws IOException {
              flush();
            }
          };
      if (url.endsWith(".gz")) {
        return new BufferedOutputStream(new GZIPOutputStream(stored, BUFFER_BYTES), BUFFER_BYTES);
      }
      return url.endsWith(".zst")
          ? new BufferedOutputStream(new ZstdOutputStream(stored).setChecksum(true), BUFFER_BYTES)
          : stored;
    }

    WrittenObject finish() throws IOException {
      if (parquet != null) {
        parquet.finish();
      }
      if (text != null) {
        text.close();
      }
      return new WrittenObject(url, object.finish(), size, rows, statistics(), List.of());
    }

    private List<FieldStatistics> statistics() {
      return parquet == null || output.target().columns().getFirst().fieldId().isEmpty()
          ? List.of()
          : parquet.bounds().stream()
              .map(
                  field ->
                      new FieldStatistics(field.nulls(), 0, 0, field.min(), field.max(), List.of()))
              .toList();
    }

    private void append(ByteBuffer bytes) {
      size += bytes.remaining();
      object.write(bytes);
    }

    @Override
    public void write(int value) {
      append(ByteBuffer.wrap(new byte[] {(byte) value}));
    }

    @Override
    public void write(byte[] bytes, int offset, int length) {
      append(ByteBuffer.wrap(bytes, offset, length));
    }

    @Override
    public void close() {
      object.close();
    }
  }
}
