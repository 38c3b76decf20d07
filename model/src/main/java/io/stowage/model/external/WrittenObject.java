package io.stowage.model.external;

import io.stowage.model.table.FieldStatistics;
import io.stowage.model.type.Value;
import java.util.List;

/**
 * An external file that is complete, but not yet visible at its URL.
 *
 * @param token what its store needs to publish it
 * @param fields the NULL count and the bounds of each column, if the columns have field ids
 * @param partitionSamples one row's values of the {@link ExternalOutput#partitionColumns}
 */
public record WrittenObject(
    String url,
    String token,
    long size,
    long rows,
    List<FieldStatistics> fields,
    List<Value> partitionSamples) {
  public WrittenObject {
    fields = List.copyOf(fields);
    partitionSamples = List.copyOf(partitionSamples);
  }

  public WrittenObject inPartitionOf(List<Value> samples) {
    return new WrittenObject(url, token, size, rows, fields, samples);
  }
}
