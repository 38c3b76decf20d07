package io.stowage.storage.write;

import io.stowage.columns.vector.Batch;
import io.stowage.model.layout.Layout;
import io.stowage.model.layout.TablePartitioning;
import io.stowage.model.stage.Stage;
import io.stowage.model.table.Field;
import io.stowage.storage.encoding.LittleEndianBytes;
import io.stowage.storage.format.ChecksummedRange;
import io.stowage.storage.format.ColumnChunkIndex;
import io.stowage.storage.format.ColumnStorageType;
import io.stowage.storage.format.DataFileIndex;
import io.stowage.storage.format.MinMaxStatistics;
import io.stowage.storage.format.ParquetMetadataWriter;
import io.stowage.storage.format.RowGroupDescriptor;
import io.stowage.storage.format.RowGroupDirectory;
import io.stowage.storage.format.VerifiedFileLayout;
import io.stowage.storage.statistics.ColumnValueObserver;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;

/** Writes batches as one Parquet file, holding one row group in memory at a time. */
public final class ParquetWriter {
  private static final int GROUP_ROWS = 1 << 17;
  private static final int GROUP_BYTES = 8 << 20;

  /** The approximate heap size of the footer's and the index's entries for one column chunk. */
  private static final int CHUNK_METADATA_BYTES = 512;

  private final VerifiedFileLayout stamp;
  private final List<ColumnStorageType> columns;
  private final List<? extends ColumnValueObserver> observers;
  private final EncodeBuffers buffers;
  private final BufferedFileOutput out;
  private final PageAssembler pageAssembler;
  private final ParquetMetadataWriter metadata;
  private final List<RowGroupDescriptor> groups = new ArrayList<>();
  private final List<ColumnChunkWriter> chunks = new ArrayList<>();
  private int groupRows;
  private long groupBytes;

  ParquetWriter(
      List<Field> fields,
      VerifiedFileLayout stamp,
      List<ColumnStorageType> columns,
      List<? extends ColumnValueObserver> observers,
      EncodeBuffers buffers,
      Consumer<ByteBuffer> file) {
    this.stamp = stamp;
    this.columns = new ArrayList<>(columns);
    this.observers = observers;
    this.buffers = buffers;
    this.out = new BufferedFileOutput(file, buffers.output);
    this.pageAssembler = new PageAssembler(stamp.types(), this::addPage);
    this.metadata = new ParquetMetadataWriter(fields, this.columns);
  }

  /**
   * Creates a writer of a file that belongs to no table and has no layout. One that leaves the
   * cluster is for {@link PortableParquetWriter}.
   *
   * @param file takes the file's bytes in order, and may not keep a buffer
   */
  public static ParquetWriter plain(List<Field> fields, Consumer<ByteBuffer> file) {
    VerifiedFileLayout stamp =
        VerifiedFileLayout.of(
            new Stage.FieldsAndLayout(
                fields, new Layout(new TablePartitioning.Unpartitioned(1), List.of())));
    return new ParquetWriter(
        fields,
        stamp,
        stamp.types().stream().map(ColumnStorageType::full).toList(),
        Collections.nCopies(fields.size(), ColumnValueObserver.NONE),
        new EncodeBuffers(),
        file);
  }

  public void write(Batch batch) {
    pageAssembler.add(batch);
  }

  /** Writes the rest of the rows and the footer. */
  public void finish() {
    pageAssembler.flush();
    writeRowGroup();
    startFile();
    out.write(new DataFileIndex(stamp, columns, groups).tail(metadata.footer(stamp)));
    out.flush();
  }

  /** Ends the row group early, which frees all of {@link #bufferedBytes}. */
  void flush() {
    pageAssembler.flush();
    writeRowGroup();
    out.flush();
  }

  long bufferedBytes() {
    return groupBytes + pageAssembler.retainedBytes();
  }

  /** The memory that only finishing the file frees. */
  long metadataBytes() {
    return (long) groups.size() * stamp.types().size() * CHUNK_METADATA_BYTES;
  }

  private void addPage(Batch page) {
    groupBytes = 0;
    for (int field = 0; field < observers.size(); field++) {
      columns.set(field, columns.get(field).withPage(page.column(field)));
      if (groupRows == 0) {
        chunks.add(new ColumnChunkWriter(columns.get(field), observers.get(field), buffers));
      }
      chunks.get(field).addPage(page.column(field), columns.get(field));
      groupBytes += chunks.get(field).retainedBytes();
    }
    groupRows += page.rows();
    if (groupRows >= GROUP_ROWS || groupBytes >= GROUP_BYTES) {
      writeRowGroup();
      out.flush();
    }
  }

  private void writeRowGroup() {
    if (groupRows == 0) {
      return;
    }
    startFile();
    List<ColumnChunkIndex> written = new ArrayList<>();
    List<MinMaxStatistics> bounds = new ArrayList<>();
    for (ColumnChunkWriter chunk : chunks) {
      long start = out.position();
      written.add(chunk.writeTo(out));
      bounds.add(written.getLast().bounds());
      metadata.addChunk(start, written.getLast(), bounds.getLast());
    }
    metadata.endRowGroup(groupRows);
    byte[] directory = RowGroupDirectory.encode(stamp.types(), written);
    ChecksummedRange range =
        new ChecksummedRange(
            out.position(),
            directory.length,
            ChecksummedRange.checksumOf(directory, 0, directory.length));
    out.write(directory);
    groups.add(new RowGroupDescriptor(groupRows, bounds, range));
    chunks.clear();
    groupRows = 0;
    groupBytes = 0;
  }

  private void startFile() {
    if (out.position() == 0) {
      byte[] magic = new byte[Integer.BYTES];
      LittleEndianBytes.putInt(magic, 0, DataFileIndex.MAGIC);
      out.write(magic);
    }
  }
}
