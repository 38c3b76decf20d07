package io.stowage.catalog.job;

import io.stowage.model.layout.Layout;
import io.stowage.model.table.DataFile;
import io.stowage.model.table.Field;
import io.stowage.model.table.FieldStatistics;
import io.stowage.model.table.FileId;
import io.stowage.model.table.TableStatistics;
import java.util.List;
import java.util.Optional;

/**
 * The change that a commit makes to the attempt's target table. The catalog assigns the new
 * versions, and counts rows and files itself.
 */
public sealed interface TableChange {
  /**
   * The files that the attempt wrote, each with the workers that have synced it. None for an empty
   * table.
   */
  List<DataFile> files();

  /** The same change, with these in place of its {@link #files()}. */
  default TableChange withFiles(List<DataFile> files) {
    return switch (this) {
      case Create(TableContents contents) -> new Create(contents.withFiles(files));
      case Replace(TableContents contents) -> new Replace(contents.withFiles(files));
      case Append old ->
          new Append(old.layoutVersion(), old.layout(), old.uniqueKeys(), old.statistics(), files);
      case Rewrite old ->
          new Rewrite(old.layoutVersion(), old.dataVersion(), old.layout(), old.kept(), files);
      case Drop drop -> drop;
    };
  }

  /** The layout that the target has after the change, or empty if it is dropped. */
  default Optional<Layout> targetLayout() {
    return switch (this) {
      case Create(TableContents contents) -> Optional.of(contents.layout());
      case Replace(TableContents contents) -> Optional.of(contents.layout());
      case Append append -> Optional.of(append.layout());
      case Rewrite rewrite -> Optional.of(rewrite.layout());
      case Drop _ -> Optional.empty();
    };
  }

  /**
   * The complete definition and contents of a table.
   *
   * @param statistics one for each field
   */
  record TableContents(
      List<Field> fields,
      Layout layout,
      List<List<Integer>> uniqueKeys,
      List<FieldStatistics> statistics,
      List<DataFile> files) {
    TableContents withFiles(List<DataFile> others) {
      return new TableContents(fields, layout, uniqueKeys, statistics, others);
    }

    public static TableContents empty(List<Field> fields, Layout layout) {
      return new TableContents(
          fields, layout, List.of(), TableStatistics.empty(fields.size()).fields(), List.of());
    }
  }

  /** Creates the target, which must not exist. */
  record Create(TableContents contents) implements TableChange {
    @Override
    public List<DataFile> files() {
      return contents.files();
    }
  }

  /**
   * Replaces the target, or creates it. If the attempt read the target, it must not have changed
   * since, because another job's rows would be lost.
   */
  record Replace(TableContents contents) implements TableChange {
    @Override
    public List<DataFile> files() {
      return contents.files();
    }
  }

  /**
   * Appends rows to a target that still has this layout version.
   *
   * @param layout the layout in which the rows were written. It is the table's, with the bounds
   *     filled in if the table's range scheme had none yet.
   * @param uniqueKeys of the new rows, and so of the table if it had none
   * @param statistics of the new rows, one for each field
   */
  record Append(
      long layoutVersion,
      Layout layout,
      List<List<Integer>> uniqueKeys,
      List<FieldStatistics> statistics,
      List<DataFile> files)
      implements TableChange {}

  /**
   * Stores the same rows in a new layout. The target must not have changed at all.
   *
   * @param kept the target's files that fit the new layout as they are
   */
  record Rewrite(
      long layoutVersion, long dataVersion, Layout layout, List<FileId> kept, List<DataFile> files)
      implements TableChange {}

  /** Drops the target, which must exist. */
  record Drop() implements TableChange {
    @Override
    public List<DataFile> files() {
      return List.of();
    }
  }
}
