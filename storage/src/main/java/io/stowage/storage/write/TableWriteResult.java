package io.stowage.storage.write;

import io.stowage.model.stage.WrittenFieldStatistics;
import java.util.List;

/**
 * What a task wrote: its files, in the order of their destinations, and a summary of each field.
 */
public record TableWriteResult(List<WrittenFile> files, List<WrittenFieldStatistics> summaries) {
  public TableWriteResult {
    files = List.copyOf(files);
    summaries = List.copyOf(summaries);
  }
}
