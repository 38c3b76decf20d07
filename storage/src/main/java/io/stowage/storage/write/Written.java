package io.stowage.storage.write;

import io.stowage.model.stage.FieldSummary;
import java.util.List;

/**
 * What a task wrote: its files, in the order of their destinations, and a summary of each field.
 */
public record Written(List<WrittenFile> files, List<FieldSummary> summaries) {
  public Written {
    files = List.copyOf(files);
    summaries = List.copyOf(summaries);
  }
}
