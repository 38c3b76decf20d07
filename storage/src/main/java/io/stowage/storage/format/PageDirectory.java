package io.stowage.storage.format;

import io.stowage.columns.codec.CodingLevel;
import io.stowage.columns.codec.PageCodec;
import io.stowage.columns.vector.LongVector;
import io.stowage.columns.vector.Vector;
import io.stowage.columns.vector.VectorArena;
import io.stowage.model.type.DataType;
import io.stowage.storage.encoding.ByteSink;
import io.stowage.storage.encoding.ByteSource;
import java.util.Arrays;
import java.util.List;

/**
 * Says where the pages of one row group are, and what their statistics are. The n-th page of every
 * field holds the same rows. Only what a scan asks for is parsed.
 */
public final class PageDirectory {
  private final List<DataType> types;
  private final RowGroupDescriptor group;
  private final byte[] bytes;
  private final int[] pageRows;

  /** Where each field's chunk is described, and where the statistics of its pages are. */
  private final int[] starts;

  /** The source's array must not change while the directory is used. */
  public PageDirectory(List<DataType> types, RowGroupDescriptor group, ByteSource in) {
    this.types = types;
    this.group = group;
    this.bytes = in.array();
    this.pageRows = new int[in.takeCount()];
    Arrays.setAll(pageRows, _ -> in.takeCount());
    this.starts = new int[2 * types.size()];
    Arrays.setAll(starts, _ -> in.skip(in.takeCount()));
  }

  /** Encodes a directory from each field's chunk, and the statistics of that chunk's pages. */
  public static byte[] encode(
      List<DataType> types, List<ChunkDescriptor> chunks, List<List<MinMaxStatistics>> bounds) {
    ByteSink out = new ByteSink();
    List<MinMaxStatistics> anyField = bounds.isEmpty() ? List.of() : bounds.getFirst();
    out.putVarint(anyField.size());
    anyField.forEach(page -> out.putVarint(page.nulls() + page.values()));
    for (int field = 0; field < types.size(); field++) {
      ByteSink chunk = new ByteSink();
      chunks.get(field).write(chunk);
      out.putSized(chunk.toArray());
      out.putSized(encode(types.get(field), bounds.get(field)));
    }
    return out.toArray();
  }

  /** The statistics are three pages themselves. Those of an only page are the row group's. */
  private static byte[] encode(DataType type, List<MinMaxStatistics> pages) {
    ByteSink out = new ByteSink();
    if (pages.size() > 1) {
      for (Vector column :
          List.of(
              LongVector.generate(pages.size(), page -> pages.get(page).nulls()),
              Vector.of(type, pages.stream().map(MinMaxStatistics::min).toList()),
              Vector.of(type, pages.stream().map(MinMaxStatistics::max).toList()))) {
        out.putSized(PageCodec.encode(column, CodingLevel.FAST, null));
      }
    }
    return out.toArray();
  }

  /** The rows of each page. The caller must not change them. */
  public int[] pageRows() {
    return pageRows;
  }

  public ChunkDescriptor chunk(int field) {
    return ChunkDescriptor.read(pageRows.length, new ByteSource(bytes, starts[2 * field]));
  }

  /** The statistics of each of a field's pages. */
  public List<MinMaxStatistics> bounds(int field) {
    if (pageRows.length == 1) {
      return List.of(group.fields().get(field));
    }
    DataType type = types.get(field);
    ByteSource in = new ByteSource(bytes, starts[2 * field + 1]);
    LongVector nulls = (LongVector) takePage(DataType.BIGINT, in);
    Vector minimums = takePage(type, in);
    Vector maximums = takePage(type, in);
    MinMaxStatistics[] bounds = new MinMaxStatistics[pageRows.length];
    for (int page = 0; page < bounds.length; page++) {
      bounds[page] =
          new MinMaxStatistics(
              nulls.get(page),
              pageRows[page] - nulls.get(page),
              minimums.value(page, type),
              maximums.value(page, type));
    }
    return Arrays.asList(bounds);
  }

  private Vector takePage(DataType type, ByteSource in) {
    return PageCodec.decode(
        in.takeBuffer(in.takeCount()), type, pageRows.length, null, VectorArena.HEAP);
  }
}
