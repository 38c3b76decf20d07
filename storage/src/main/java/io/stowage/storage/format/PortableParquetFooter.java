package io.stowage.storage.format;

import io.stowage.storage.encoding.ByteSink;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.CompressionCodec;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.SchemaElement;

/** Collects the footer of a file that leaves the cluster. */
public final class PortableParquetFooter {
  private static final int FORMAT_VERSION = 1;

  /**
   * A column's part of a row group.
   *
   * @param start the position of its dictionary, if it has one, or else {@code firstDataPage}
   * @param slots how many values it has, with the NULLs
   */
  public record Chunk(
      long start,
      long firstDataPage,
      long storedBytes,
      long rawBytes,
      long slots,
      Set<Encoding> encodings,
      MinMaxStatistics bounds) {}

  private final List<PortableParquetColumn> columns;
  private final List<SchemaElement> schema = new ArrayList<>();
  private final List<RowGroup> groups = new ArrayList<>();

  public PortableParquetFooter(List<PortableParquetColumn> columns) {
    this.columns = columns;
    schema.add(new SchemaElement("table").setNum_children(columns.size()));
    columns.forEach(column -> schema.addAll(column.schemaPath()));
  }

  /** The first bytes of a file, and its last. */
  public static byte[] magic() {
    return "PAR1".getBytes(StandardCharsets.US_ASCII);
  }

  public void addRowGroup(int rows, List<Chunk> chunks) {
    List<ColumnChunk> described = new ArrayList<>();
    for (int c = 0; c < chunks.size(); c++) {
      Chunk chunk = chunks.get(c);
      List<SchemaElement> path = columns.get(c).schemaPath();
      ColumnMetaData column =
          new ColumnMetaData(
                  path.getLast().type,
                  List.copyOf(chunk.encodings()),
                  path.stream().map(SchemaElement::getName).toList(),
                  CompressionCodec.ZSTD,
                  chunk.slots(),
                  chunk.rawBytes(),
                  chunk.storedBytes(),
                  chunk.firstDataPage())
              .setStatistics(columns.get(c).statisticsOf(chunk.bounds()));
      if (chunk.start() < chunk.firstDataPage()) {
        column.setDictionary_page_offset(chunk.start());
      }
      described.add(new ColumnChunk(0).setMeta_data(column));
    }
    groups.add(new RowGroup(described, chunks.stream().mapToLong(Chunk::rawBytes).sum(), rows));
  }

  /** All that follows the last row group. */
  public byte[] tail() {
    byte[] footer =
        ParquetMetadataWriter.bytesOf(
            ParquetMetadataWriter.footerOf(FORMAT_VERSION, schema, groups));
    ByteSink tail = new ByteSink(footer.length);
    tail.put(footer);
    tail.putInt(footer.length);
    tail.put(magic());
    return tail.toArray();
  }
}
