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
 * What a commit does to its attempt's target. The catalog gives the versions, and counts rows and
 * files itself.
 */
public sealed interface Change {
  /**
   * The files that the attempt wrote, each with the workers that have synced it. None for an empty
   * table.
   */
  List<DataFile> files();

  /** The same change, with these in place of its {@link #files()}. */
  default Change withFiles(List<DataFile> files) {
    return switch (this) {
      case Create(Contents contents) -> new Create(contents.withFiles(files));
      case Replace(Contents contents) -> new Replace(contents.withFiles(files));
      case Append old ->
          new Append(old.layoutVersion(), old.layout(), old.uniqueKeys(), old.statistics(), files);
      case Rewrite old ->
          new Rewrite(old.layoutVersion(), old.dataVersion(), old.layout(), old.kept(), files);
      case Drop drop -> drop;
    };
  }

  /** The layout that it leaves the target in, unless it drops it. */
  default Optional<Layout> targetLayout() {
    return switch (this) {
      case Create(Contents contents) -> Optional.of(contents.layout());
      case Replace(Contents contents) -> Optional.of(contents.layout());
      case Append append -> Optional.of(append.layout());
      case Rewrite rewrite -> Optional.of(rewrite.layout());
      case Drop _ -> Optional.empty();
    };
  }

  /**
   * A whole table.
   *
   * @param statistics one for each field
   */
  record Contents(
      List<Field> fields,
      Layout layout,
      List<List<Integer>> uniqueKeys,
      List<FieldStatistics> statistics,
      List<DataFile> files) {
    Contents withFiles(List<DataFile> others) {
      return new Contents(fields, layout, uniqueKeys, statistics, others);
    }

    public static Contents empty(List<Field> fields, Layout layout) {
      return new Contents(
          fields, layout, List.of(), TableStatistics.empty(fields.size()).fields(), List.of());
    }
  }

  /** The target must not exist. */
  record Create(Contents contents) implements Change {
    @Override
    public List<DataFile> files() {
      return contents.files();
    }
  }

  /**
   * The target may exist. If the attempt read it, it must not have changed since, or another job's
   * rows would be lost.
   */
  record Replace(Contents contents) implements Change {
    @Override
    public List<DataFile> files() {
      return contents.files();
    }
  }

  /**
   * More rows for a target that still has this layout version.
   *
   * @param layout as written: the table's, but with the bounds chosen if its range scheme was open
   * @param uniqueKeys of the new rows, and so of the table if it had none
   * @param statistics of the new rows, one for each field
   */
  record Append(
      long layoutVersion,
      Layout layout,
      List<List<Integer>> uniqueKeys,
      List<FieldStatistics> statistics,
      List<DataFile> files)
      implements Change {}

  /**
   * The same rows in a new layout, for a target that has not changed at all.
   *
   * @param kept the target's files that fit the new layout as they are
   */
  record Rewrite(
      long layoutVersion, long dataVersion, Layout layout, List<FileId> kept, List<DataFile> files)
      implements Change {}

  /** The target must exist. */
  record Drop() implements Change {
    @Override
    public List<DataFile> files() {
      return List.of();
    }
  }
}
