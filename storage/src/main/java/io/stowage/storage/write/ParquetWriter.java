package io.stowage.storage.write;

import io.stowage.columns.vector.Batch;
import io.stowage.model.layout.Layout;
import io.stowage.model.layout.Spread;
import io.stowage.model.stage.Stage;
import io.stowage.model.table.Field;
import io.stowage.storage.encoding.Words;
import io.stowage.storage.format.Bounds;
import io.stowage.storage.format.Chunk;
import io.stowage.storage.format.Directory;
import io.stowage.storage.format.Extent;
import io.stowage.storage.format.FileIndex;
import io.stowage.storage.format.ParquetMetadata;
import io.stowage.storage.format.RowGroup;
import io.stowage.storage.format.Stamp;
import io.stowage.storage.statistics.FieldObserver;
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

  private final Stamp stamp;
  private final List<? extends FieldObserver> observers;
  private final Scratch scratch;
  private final Output out;
  private final PageCutter cutter;
  private final ParquetMetadata metadata;
  private final List<RowGroup> groups = new ArrayList<>();
  private final List<ChunkWriter> chunks = new ArrayList<>();
  private int groupRows;
  private long groupBytes;

  ParquetWriter(
      List<Field> fields,
      Stamp stamp,
      List<? extends FieldObserver> observers,
      Scratch scratch,
      Consumer<ByteBuffer> file) {
    this.stamp = stamp;
    this.observers = observers;
    this.scratch = scratch;
    this.out = new Output(file, scratch.output);
    this.cutter = new PageCutter(stamp.types(), this::addPage);
    this.metadata = new ParquetMetadata(fields);
  }

  /**
   * Creates a writer of a file that belongs to no table and has no layout.
   *
   * @param file takes the file's bytes in order, and may not keep a buffer
   */
  public static ParquetWriter plain(List<Field> fields, Consumer<ByteBuffer> file) {
    Stamp stamp =
        Stamp.of(new Stage.Shape(fields, new Layout(new Spread.Unpartitioned(1), List.of())));
    return new ParquetWriter(
        fields, stamp, Collections.nCopies(fields.size(), FieldObserver.NONE), new Scratch(), file);
  }

  public void write(Batch batch) {
    cutter.add(batch);
  }

  /** Writes the rest of the rows and the footer. */
  public void finish() {
    cutter.flush();
    writeRowGroup();
    startFile();
    out.write(new FileIndex(stamp, groups).tail(metadata.footer(stamp)));
    out.flush();
  }

  /** Ends the row group early, which frees all of {@link #bufferedBytes}. */
  void flush() {
    cutter.flush();
    writeRowGroup();
    out.flush();
  }

  long bufferedBytes() {
    return groupBytes + cutter.retainedBytes();
  }

  /** The memory that only finishing the file frees. */
  long metadataBytes() {
    return (long) groups.size() * stamp.types().size() * CHUNK_METADATA_BYTES;
  }

  private void addPage(Batch page) {
    groupBytes = 0;
    for (int field = 0; field < observers.size(); field++) {
      if (groupRows == 0) {
        chunks.add(new ChunkWriter(stamp.types().get(field), observers.get(field), scratch));
      }
      chunks.get(field).addPage(page.column(field));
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
    List<Chunk> written = new ArrayList<>();
    List<Bounds> bounds = new ArrayList<>();
    for (ChunkWriter chunk : chunks) {
      long start = out.position();
      written.add(chunk.writeTo(out));
      bounds.add(written.getLast().bounds());
      metadata.addChunk(start, written.getLast(), bounds.getLast());
    }
    metadata.endRowGroup(groupRows);
    byte[] directory = Directory.encode(stamp.types(), written);
    Extent extent =
        new Extent(
            out.position(), directory.length, Extent.checksumOf(directory, 0, directory.length));
    out.write(directory);
    groups.add(new RowGroup(groupRows, bounds, extent));
    chunks.clear();
    groupRows = 0;
    groupBytes = 0;
  }

  private void startFile() {
    if (out.position() == 0) {
      byte[] magic = new byte[Integer.BYTES];
      Words.putInt(magic, 0, FileIndex.MAGIC);
      out.write(magic);
    }
  }
}
