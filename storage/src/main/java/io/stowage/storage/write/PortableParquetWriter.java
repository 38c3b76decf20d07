package io.stowage.storage.write;

import io.stowage.columns.vector.Batch;
import io.stowage.model.external.ExternalColumn;
import io.stowage.model.table.Field;
import io.stowage.storage.format.MinMaxStatistics;
import io.stowage.storage.format.ParquetInterval;
import io.stowage.storage.format.PortableParquetColumn;
import io.stowage.storage.format.PortableParquetFooter;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;

/**
 * Writes a file that leaves the cluster as the plainest Parquet, which old readers and vectorized
 * ones know too: pages of version 1, plain and dictionary encodings, and zstd. It holds one
 * compressed row group in memory.
 */
public final class PortableParquetWriter {
  /** Readers ask a store for each column of each row group apart, so groups are large. */
  public static final long GROUP_BYTES =
      Math.clamp(Runtime.getRuntime().maxMemory() / 128, 8 << 20, 64 << 20);

  /** Some readers decode a whole row group at once. */
  private static final long GROUP_RAW_BYTES = 256 << 20;

  private static final int GROUP_ROWS = 1 << 22;

  private final List<Field> fields;
  private final List<PortableParquetColumn> columns;
  private final EncodeBuffers buffers = new EncodeBuffers();
  private final BufferedFileOutput out;
  private final PageAssembler pageAssembler;
  private final PortableParquetFooter footer;
  private final List<PortableChunkWriter> chunks = new ArrayList<>();
  private final List<MinMaxStatistics> bounds;
  private int groupRows;

  /**
   * Creates a writer. A NUMERIC must be one of Parquet's DECIMALs, and its values may come with any
   * scale.
   *
   * @param file takes the file's bytes in order, and may not keep a buffer
   */
  public PortableParquetWriter(List<ExternalColumn> described, Consumer<ByteBuffer> file) {
    this.fields = described.stream().map(ExternalColumn::field).toList();
    this.columns = described.stream().map(PortableParquetColumn::new).toList();
    this.out = new BufferedFileOutput(file, buffers.output);
    this.pageAssembler =
        new PageAssembler(fields.stream().map(Field::type).toList(), this::addPage);
    this.footer = new PortableParquetFooter(columns);
    this.bounds = new ArrayList<>(Collections.nCopies(fields.size(), MinMaxStatistics.EMPTY));
  }

  public void write(Batch batch) {
    pageAssembler.add(inParquetForms(batch, fields));
  }

  static Batch inParquetForms(Batch batch, List<Field> fields) {
    return ParquetInterval.exported(ParquetDecimals.conform(batch, fields), fields);
  }

  /** Writes the rest of the rows and the footer. */
  public void finish() {
    pageAssembler.flush();
    writeRowGroup();
    out.write(footer.tail());
    out.flush();
  }

  /** The bounds of each field in the whole of a finished file. */
  public List<MinMaxStatistics> bounds() {
    return List.copyOf(bounds);
  }

  private void addPage(Batch page) {
    long bytes = 0;
    long rawBytes = 0;
    for (int c = 0; c < columns.size(); c++) {
      if (groupRows == 0) {
        chunks.add(new PortableChunkWriter(columns.get(c), buffers));
      }
      chunks.get(c).addPage(page.column(c));
      bytes += chunks.get(c).retainedBytes();
      rawBytes += chunks.get(c).rawBytes();
    }
    groupRows += page.rows();
    if (groupRows >= GROUP_ROWS || bytes >= GROUP_BYTES || rawBytes >= GROUP_RAW_BYTES) {
      writeRowGroup();
      out.flush();
    }
  }

  private void writeRowGroup() {
    if (out.position() == 0) {
      out.write(PortableParquetFooter.magic());
    }
    if (groupRows == 0) {
      return;
    }
    List<PortableParquetFooter.Chunk> written = new ArrayList<>();
    for (int c = 0; c < chunks.size(); c++) {
      written.add(chunks.get(c).writeTo(out));
      bounds.set(c, bounds.get(c).plus(written.getLast().bounds()));
    }
    footer.addRowGroup(groupRows, written);
    chunks.clear();
    groupRows = 0;
  }
}
