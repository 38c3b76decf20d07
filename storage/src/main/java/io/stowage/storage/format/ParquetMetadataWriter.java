package io.stowage.storage.format;

import io.stowage.model.table.Field;
import io.stowage.model.type.DataType;
import io.stowage.model.type.Value;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.ColumnOrder;
import org.apache.parquet.format.CompressionCodec;
import org.apache.parquet.format.DataPageHeaderV2;
import org.apache.parquet.format.DictionaryPageHeader;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.KeyValue;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.PageType;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.Statistics;
import org.apache.parquet.format.TypeDefinedOrder;
import org.apache.parquet.format.Util;

/**
 * Writes the page headers and the footer that make our files standard Parquet. The footer leaves
 * out a column that has a page in an encoding of our own, so other readers skip its bytes.
 */
public final class ParquetMetadataWriter {
  private static final int FORMAT_VERSION = 2;

  private final List<Field> fields;
  private final List<ColumnStorageType> columns;
  private final List<org.apache.parquet.format.RowGroup> groups = new ArrayList<>();
  private List<ColumnChunk> chunks = new ArrayList<>();
  private final BitSet hidden = new BitSet();

  public ParquetMetadataWriter(List<Field> fields, List<ColumnStorageType> columns) {
    this.fields = fields;
    this.columns = columns;
  }

  /** Data pages are of version 2, the only one in which each may choose to be compressed. */
  public static byte[] header(DataType type, PageDescriptor page) {
    boolean dictionary = page.encoding() == PageDescriptor.ValueEncoding.DICTIONARY;
    PageHeader header =
        new PageHeader(
                dictionary ? PageType.DICTIONARY_PAGE : PageType.DATA_PAGE_V2,
                page.rawBytes(),
                page.body().length())
            .setCrc(page.body().checksum());
    if (dictionary) {
      header.setDictionary_page_header(new DictionaryPageHeader(page.rows(), Encoding.PLAIN));
    } else {
      int nulls = (int) page.bounds().nulls();
      header.setData_page_header_v2(
          new DataPageHeaderV2(
                  page.rows(), nulls, page.rows(), encodingOf(type, page), page.levelBytes(), 0)
              .setIs_compressed(page.isCompressed()));
    }
    return bytesOf(header);
  }

  public static byte[] bytesOf(PageHeader header) {
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    try {
      Util.writePageHeader(header, out);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return out.toByteArray();
  }

  /** Adds the next field's chunk, whose first header lies at {@code start}. */
  public void addChunk(long start, ColumnChunkIndex chunk, MinMaxStatistics bounds) {
    if (!chunk.isStandard()) {
      hidden.set(chunks.size());
      chunks.add(new ColumnChunk(0));
      return;
    }
    Field field = fields.get(chunks.size());
    ColumnStorageType storage = columns.get(chunks.size());
    Set<Encoding> encodings = EnumSet.of(Encoding.RLE);
    CompressionCodec codec = CompressionCodec.UNCOMPRESSED;
    long saved = 0;
    for (PageDescriptor page : chunk.allPages()) {
      encodings.add(encodingOf(field.type(), page));
      codec = page.isCompressed() ? CompressionCodec.LZ4_RAW : codec;
      saved += page.rawBytes() - page.body().length();
    }
    ColumnMetaData column =
        new ColumnMetaData(
                ParquetSchemaConverter.physicalType(storage.declaredType()),
                List.copyOf(encodings),
                List.of(field.name()),
                codec,
                bounds.nulls() + bounds.values(),
                chunk.end() - start + saved,
                chunk.end() - start,
                chunk.dictionary().map(page -> page.body().end()).orElse(start))
            .setStatistics(statisticsOf(storage, bounds));
    if (chunk.dictionary().isPresent()) {
      column.setDictionary_page_offset(start);
    }
    chunks.add(new ColumnChunk(0).setMeta_data(column));
  }

  public void endRowGroup(int groupRows) {
    long bytes =
        shown(chunks).stream().mapToLong(chunk -> chunk.meta_data.total_uncompressed_size).sum();
    groups.add(new org.apache.parquet.format.RowGroup(chunks, bytes, groupRows));
    chunks = new ArrayList<>();
  }

  public byte[] footer(VerifiedFileLayout stamp) {
    List<SchemaElement> schema = ParquetSchemaConverter.of(shown(fields), shown(columns));
    groups.forEach(group -> group.setColumns(shown(group.columns)));
    return bytesOf(
        footerOf(FORMAT_VERSION, schema, groups)
            .setKey_value_metadata(
                List.of(new KeyValue("stowage.stamp").setValue(stamp.toString()))));
  }

  static FileMetaData footerOf(
      int version, List<SchemaElement> schema, List<org.apache.parquet.format.RowGroup> groups) {
    long rows = groups.stream().mapToLong(group -> group.num_rows).sum();
    return new FileMetaData(version, schema, rows, groups)
        .setCreated_by("stowage version 1.0.0")
        .setColumn_orders(
            Collections.nCopies(schema.size() - 1, ColumnOrder.TYPE_ORDER(new TypeDefinedOrder())));
  }

  static byte[] bytesOf(FileMetaData footer) {
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    try {
      Util.writeFileMetaData(footer, out);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return out.toByteArray();
  }

  private <T> List<T> shown(List<T> ofFields) {
    return IntStream.range(0, ofFields.size())
        .filter(field -> !hidden.get(field))
        .mapToObj(ofFields::get)
        .toList();
  }

  private static Encoding encodingOf(DataType type, PageDescriptor page) {
    return switch (page.encoding()) {
      case PLAIN, DICTIONARY, NUMERICS -> Encoding.PLAIN;
      case DELTA ->
          ParquetPhysicalType.of(type) == ParquetPhysicalType.TEXT
              ? Encoding.DELTA_LENGTH_BYTE_ARRAY
              : Encoding.DELTA_BINARY_PACKED;
      case CODES -> Encoding.RLE_DICTIONARY;
    };
  }

  /** Readers disagree on NaN, so a chunk that has one is given no bounds. */
  static Statistics statisticsOf(ColumnStorageType storage, MinMaxStatistics bounds) {
    DataType type = storage.declaredType();
    Statistics statistics = new Statistics().setNull_count(bounds.nulls());
    if (bounds.isKnown()
        && !storage.isParquetInterval()
        && !(bounds.max() instanceof Value.Real(double max) && Double.isNaN(max))) {
      statistics.setMin_value(
          StatisticsValueCodec.encode(type, withZero(storage.toStored(bounds.min()), -0.0)));
      statistics.setMax_value(
          StatisticsValueCodec.encode(type, withZero(storage.toStored(bounds.max()), 0.0)));
    }
    return statistics;
  }

  /** Parquet requires a minimum or maximum of zero to cover both -0.0 and 0.0. */
  private static Value withZero(Value bound, double zero) {
    return bound instanceof Value.Real(double real) && real == 0 ? new Value.Real(zero) : bound;
  }
}
