package io.stowage.storage.format;

import io.stowage.model.type.DataType;
import io.stowage.storage.encoding.ByteSink;
import io.stowage.storage.encoding.ByteSource;
import java.util.Arrays;
import java.util.List;

/**
 * Describes a row group: its row count, each field's statistics, and the position of its directory.
 */
public record RowGroup(int rows, List<Bounds> fields, Extent directory) {
  void write(List<DataType> types, ByteSink out) {
    out.putVarint(rows);
    for (int field = 0; field < types.size(); field++) {
      fields.get(field).write(types.get(field), out);
    }
    directory.write(out);
  }

  static RowGroup read(List<DataType> types, ByteSource in) {
    int rows = in.takeCount();
    Bounds[] fields = new Bounds[types.size()];
    Arrays.setAll(fields, field -> Bounds.read(types.get(field), in));
    return new RowGroup(rows, List.of(fields), Extent.read(in));
  }
}
