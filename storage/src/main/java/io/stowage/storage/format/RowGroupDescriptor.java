package io.stowage.storage.format;

import io.stowage.model.type.DataType;
import io.stowage.storage.encoding.ByteSink;
import io.stowage.storage.encoding.ByteSource;
import java.util.Arrays;
import java.util.List;

/**
 * Describes a row group: its row count, each field's statistics, and the position of its directory.
 */
public record RowGroupDescriptor(
    int rows, List<MinMaxStatistics> fields, ChecksummedRange directory) {
  void write(List<DataType> types, ByteSink out) {
    out.putVarint(rows);
    for (int field = 0; field < types.size(); field++) {
      fields.get(field).write(types.get(field), out);
    }
    directory.write(out);
  }

  static RowGroupDescriptor read(List<DataType> types, ByteSource in) {
    int rows = in.takeCount();
    MinMaxStatistics[] fields = new MinMaxStatistics[types.size()];
    Arrays.setAll(fields, field -> MinMaxStatistics.read(types.get(field), in));
    return new RowGroupDescriptor(rows, List.of(fields), ChecksummedRange.read(in));
  }
}
