package io.stowage.model.table;

import java.util.List;

/** One version of a table with all its files, in partition order and then oldest first. */
public record Manifest(Table table, List<DataFile> files) {
  public Manifest {
    files = List.copyOf(files);
  }
}
