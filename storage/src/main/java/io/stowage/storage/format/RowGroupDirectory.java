package io.stowage.storage.format;

import io.stowage.model.type.DataType;
import io.stowage.storage.encoding.ByteSource;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/**
 * The descriptions of one row group's column chunks in a Parquet file, which are stored right after
 * the chunks. Only the fields that a scan asks for are parsed.
 */
public final class RowGroupDirectory {
  private final List<DataType> types;
  private final byte[] bytes;
  private final int[] starts;

  public RowGroupDirectory(List<DataType> types, ByteSource in) {
    this.types = types;
    this.bytes = in.array();
    this.starts = new int[types.size()];
    Arrays.setAll(starts, _ -> in.skip(in.takeInt()));
  }

  public ColumnChunkIndex chunk(int field) {
    ByteSource in = new ByteSource(bytes, starts[field]);
    PageDescriptor[] parsed = new PageDescriptor[in.takeCount()];
    Arrays.setAll(parsed, _ -> PageDescriptor.read(types.get(field), in));
    List<PageDescriptor> pages = Arrays.asList(parsed);
    return parsed[0].encoding() == PageDescriptor.ValueEncoding.DICTIONARY
        ? new ColumnChunkIndex(Optional.of(parsed[0]), pages.subList(1, pages.size()))
        : new ColumnChunkIndex(Optional.empty(), pages);
  }
}
