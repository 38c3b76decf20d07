package io.stowage.model.table;

import java.util.List;

/** One version of a table with all its files, in partition order and then oldest first. */
public record TableManifest(Table table, List<DataFile> files) {
  public TableManifest {
    files = List.copyOf(files);
  }
}
