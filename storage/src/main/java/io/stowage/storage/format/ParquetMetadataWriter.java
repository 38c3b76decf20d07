package io.stowage.storage.format;

import io.stowage.model.type.DataType;
import io.stowage.model.type.Value;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Collections;
import java.util.List;
import org.apache.parquet.format.ColumnOrder;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.Statistics;
import org.apache.parquet.format.TypeDefinedOrder;
import org.apache.parquet.format.Util;

/** Writes the page headers and the parts of the footer of a Parquet file. */
public final class ParquetMetadataWriter {
  private ParquetMetadataWriter() {}

  public static byte[] bytesOf(PageHeader header) {
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    try {
      Util.writePageHeader(header, out);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return out.toByteArray();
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

  /** Readers disagree on NaN, so a chunk that has one is given no bounds. */
  static Statistics statisticsOf(ColumnStorageType storage, MinMaxStatistics bounds) {
    DataType type = storage.declaredType();
    Statistics statistics = new Statistics().setNull_count(bounds.nulls());
    if (bounds.isKnown()
        && !storage.isParquetInterval()
        && !(bounds.max() instanceof Value.Real(double max) && Double.isNaN(max))) {
      statistics.setMin_value(StatisticsValueCodec.encode(type, withZero(bounds.min(), -0.0)));
      statistics.setMax_value(StatisticsValueCodec.encode(type, withZero(bounds.max(), 0.0)));
    }
    return statistics;
  }

  /** Parquet requires a minimum or maximum of zero to cover both -0.0 and 0.0. */
  private static Value withZero(Value bound, double zero) {
    return bound instanceof Value.Real(double real) && real == 0 ? new Value.Real(zero) : bound;
  }
}
