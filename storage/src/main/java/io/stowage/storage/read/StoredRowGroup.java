package io.stowage.storage.read;

import io.stowage.model.type.DataType;
import io.stowage.storage.encoding.ByteSource;
import io.stowage.storage.format.ChunkDescriptor;
import io.stowage.storage.format.ColumnStorageType;
import io.stowage.storage.format.DataFileIndex;
import io.stowage.storage.format.PageDescriptor;
import io.stowage.storage.format.PageDirectory;
import io.stowage.storage.format.RowGroupDescriptor;
import io.stowage.storage.format.RowGroupDirectory;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;

/** The columns that a file has in one row group, in either format. */
sealed interface StoredRowGroup {
  /** The rows of each page, which are the same in all columns. */
  int[] pageRows();

  /** The pages of the file's column at this position. */
  ColumnPages column(int position);

  /**
   * Opens a row group.
   *
   * @param directory its bytes must not change while the row group is read
   * @param buffers gives the buffer through which to read each of the file's columns
   */
  static StoredRowGroup of(
      DataFileIndex index,
      RowGroupDescriptor group,
      ByteSource directory,
      IntFunction<FileReadBuffer> buffers,
      DecodeBuffers work) {
    List<DataType> types = index.stamp().types();
    return index.parquetColumns().isPresent()
        ? new OfParquet(
            index.parquetColumns().get(), new RowGroupDirectory(types, directory), buffers, work)
        : new OfPages(types, new PageDirectory(types, group, directory), buffers, new HashMap<>());
  }

  /** A column that is both scanned and another's source has one reader, and is decoded once. */
  record OfPages(
      List<DataType> types,
      PageDirectory directory,
      IntFunction<FileReadBuffer> buffers,
      Map<Integer, ColumnChunkReader> opened)
      implements StoredRowGroup {
    @Override
    public int[] pageRows() {
      return directory.pageRows();
    }

    @Override
    public ColumnChunkReader column(int position) {
      ColumnChunkReader reader = opened.get(position);
      if (reader == null) {
        ChunkDescriptor chunk = directory.chunk(position);
        reader =
            new ColumnChunkReader(
                types.get(position),
                chunk,
                directory,
                position,
                buffers.apply(position),
                chunk.prediction().map(each -> column(each.source())).orElse(null));
        opened.put(position, reader);
      }
      return reader;
    }
  }

  /** A row group that a cluster of version 5 or earlier wrote. */
  record OfParquet(
      List<ColumnStorageType> types,
      RowGroupDirectory directory,
      IntFunction<FileReadBuffer> buffers,
      DecodeBuffers work)
      implements StoredRowGroup {
    @Override
    public int[] pageRows() {
      return directory.chunk(0).pages().stream().mapToInt(PageDescriptor::rows).toArray();
    }

    @Override
    public ColumnPages column(int position) {
      return new ParquetChunkPages(
          types.get(position), directory.chunk(position), buffers.apply(position), work);
    }
  }
}
