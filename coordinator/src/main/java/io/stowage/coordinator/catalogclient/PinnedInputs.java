package io.stowage.coordinator.catalogclient;

import static java.util.Objects.requireNonNull;

import io.stowage.catalog.reply.BeginReply;
import io.stowage.catalog.reply.UnlistedFiles;
import io.stowage.model.table.FileSelection;
import io.stowage.model.table.Table;
import io.stowage.model.table.TableManifest;
import io.stowage.model.type.Value;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * The versions that an attempt has pinned. Each is pinned whole, but its files are listed only as
 * far as they are asked for.
 */
public final class PinnedInputs {
  /** Chooses the files that an attempt needs of a pinned table. */
  public interface Selector {
    Selector ALL = (_, _) -> FileSelection.ALL;

    /** {@code subpartitions} are as in {@link #subpartitionsOf}. */
    FileSelection select(Table table, Optional<List<Value>> subpartitions);
  }

  private final BeginReply.Begun begun;
  private final SharedFileLists lists;

  public PinnedInputs(BeginReply.Begun begun, SharedFileLists lists) {
    this.begun = begun;
    this.lists = lists;
  }

  /** All the tables by name, each with the chosen files. Empty if the attempt has ended. */
  public Optional<Map<String, TableManifest>> list(Selector selector) {
    Map<String, TableManifest> listed = new TreeMap<>();
    for (String name : begun.inputs().keySet()) {
      Optional<TableManifest> files =
          list(name, selector.select(table(name), subpartitionsOf(name)));
      if (files.isEmpty()) {
        return Optional.empty();
      }
      listed.put(name, files.get());
    }
    return Optional.of(listed);
  }

  /** One table with some of its files. Empty if the attempt has ended. */
  public Optional<TableManifest> list(String table, FileSelection selection) {
    UnlistedFiles unlisted = begun.unlisted().get(table);
    return unlisted == null
        ? Optional.of(described(table).listing(selection))
        : lists.read(described(table), unlisted, selection);
  }

  public Table table(String name) {
    return described(name).table();
  }

  /**
   * The values of a table's subpartitions in no order, and perhaps some that it has lost. Empty if
   * it has no subpartitioning, or too many values to name.
   */
  public Optional<List<Value>> subpartitionsOf(String table) {
    if (table(table).layout().subpartitioning().isEmpty()) {
      return Optional.empty();
    }
    UnlistedFiles unlisted = begun.unlisted().get(table);
    return unlisted != null
        ? unlisted.subpartitions()
        : Optional.of(
            described(table).files().stream()
                .flatMap(file -> file.subpartition().stream())
                .distinct()
                .toList());
  }

  private TableManifest described(String table) {
    return requireNonNull(begun.inputs().get(table), () -> "table " + table + " is not pinned");
  }
}
