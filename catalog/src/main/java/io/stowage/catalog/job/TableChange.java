package io.stowage.catalog.job;

import io.stowage.model.access.Privilege;
import io.stowage.model.layout.Layout;
import io.stowage.model.table.DataFile;
import io.stowage.model.table.Field;
import io.stowage.model.table.FieldStatistics;
import io.stowage.model.table.FileId;
import io.stowage.model.table.Recipe;
import io.stowage.model.table.SecondLayout;
import io.stowage.model.table.StoredJoin;
import io.stowage.model.table.Table;
import io.stowage.model.table.TableConstraint;
import io.stowage.model.table.TablePart;
import io.stowage.model.table.TableStatistics;
import io.stowage.model.table.View;
import io.stowage.model.type.Value;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;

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
      case Replace old ->
          new Replace(old.contents().withFiles(files), old.entitledOwner(), old.keepsConstraints());
      case Append old ->
          new Append(old.layoutVersion(), old.layout(), old.uniqueKeys(), old.statistics(), files);
      case Rewrite old ->
          new Rewrite(old.layoutVersion(), old.dataVersion(), old.layout(), old.kept(), files);
      case Compact old ->
          new Compact(old.secondLayout(), old.replaced(), files, old.erases(), old.regroups());
      case BuildLayout old ->
          new BuildLayout(
              old.name(),
              old.replaces(),
              old.fields(),
              old.omittedKeys(),
              old.automatic(),
              old.contents().withFiles(files),
              old.join());
      case ExtendLayout old -> new ExtendLayout(old.name(), (Append) old.rows().withFiles(files));
      case ChangeRows old -> old.replacingFiles(files);
      case ConvertFields old ->
          new ConvertFields(
              old.fields(),
              old.dataVersion(),
              old.contents().withFiles(files),
              old.converted(),
              old.layouts());
      case Drop _, DropLayout _, AlterFields _, Truncate _ -> this;
    };
  }

  /** The layout that the change gives to its target, or adds rows to the target in. */
  default Optional<Layout> targetLayout() {
    return switch (this) {
      case Create(TableContents contents) -> Optional.of(contents.layout());
      case Replace replace -> Optional.of(replace.contents().layout());
      case Append append -> Optional.of(append.layout());
      case Rewrite rewrite -> Optional.of(rewrite.layout());
      case ConvertFields convert -> Optional.of(convert.contents().layout());
      case ChangeRows change -> Optional.of(change.added().layout());
      case Drop _,
          Truncate _,
          Compact _,
          BuildLayout _,
          ExtendLayout _,
          DropLayout _,
          AlterFields _ ->
          Optional.empty();
    };
  }

  /** Whether it has the effect of a {@link Replace}, but keeps the rows that would be the same. */
  default boolean isPatch() {
    return this instanceof ChangeRows rows && rows.recipe().isPresent();
  }

  /** Whether it makes it the table's goal to erase what has been removed so far. */
  default boolean erases() {
    return false;
  }

  /** The query of the materialized view that the change creates or refreshes in full. */
  default Optional<View> definition() {
    if (this instanceof Create create) {
      return create.contents().definition();
    }
    return this instanceof Replace replace ? replace.contents().definition() : Optional.empty();
  }

  /** Whether it gives a materialized view the rows that its owner's query has now. */
  default boolean isRefresh() {
    return definition().filter(view -> view.version() != 0).isPresent();
  }

  /** What the change does to the fields of a table that stays the same table. */
  default Optional<AlterFields> alteration() {
    return this instanceof ConvertFields convert
        ? Optional.of(convert.fields())
        : this instanceof AlterFields alter ? Optional.of(alter) : Optional.empty();
  }

  /**
   * The complete definition and contents of a table.
   *
   * @param statistics one for each field
   * @param definition of a materialized view. A REFRESH gives it the version that it has read, and
   *     a new one has the version 0.
   * @param unordered as in {@link Table}
   */
  record TableContents(
      List<Field> fields,
      Layout layout,
      List<List<Integer>> uniqueKeys,
      List<FieldStatistics> statistics,
      List<DataFile> files,
      List<TableConstraint> constraints,
      Optional<Recipe> recipe,
      Optional<View> definition,
      boolean unordered) {
    public TableContents(
        List<Field> fields,
        Layout layout,
        List<List<Integer>> uniqueKeys,
        List<FieldStatistics> statistics,
        List<DataFile> files) {
      this(
          fields,
          layout,
          uniqueKeys,
          statistics,
          files,
          List.of(),
          Optional.empty(),
          Optional.empty(),
          false);
    }

    TableContents withFiles(List<DataFile> others) {
      return new TableContents(
          fields,
          layout,
          uniqueKeys,
          statistics,
          others,
          constraints,
          recipe,
          definition,
          unordered);
    }

    public TableContents withConstraints(List<TableConstraint> others) {
      return new TableContents(
          fields, layout, uniqueKeys, statistics, files, others, recipe, definition, unordered);
    }

    public TableContents withRecipe(Optional<Recipe> other) {
      return new TableContents(
          fields, layout, uniqueKeys, statistics, files, constraints, other, definition, unordered);
    }

    public TableContents withDefinition(Optional<View> other) {
      return new TableContents(
          fields, layout, uniqueKeys, statistics, files, constraints, recipe, other, unordered);
    }

    public TableContents withUnordered(boolean other) {
      return new TableContents(
          fields, layout, uniqueKeys, statistics, files, constraints, recipe, definition, other);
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
   *
   * @param entitledOwner another user who has taken the target's name, and may read all that the
   *     job's query reads
   * @param keepsConstraints whether its constraints must be {@linkplain Table#constraintsFor those
   *     that the target passes on}
   */
  record Replace(TableContents contents, Optional<String> entitledOwner, boolean keepsConstraints)
      implements TableChange {
    /** Whether it was planned for the constraints that the target, if there is one, has now. */
    public boolean wasPlannedFor(Optional<Table> target) {
      return !keepsConstraints
          || contents
              .constraints()
              .equals(
                  target.map(table -> table.constraintsFor(contents.fields())).orElse(List.of()));
    }

    public Replace(TableContents contents) {
      this(contents, Optional.empty(), false);
    }

    @Override
    public List<DataFile> files() {
      return contents.files();
    }
  }

  /**
   * Appends rows to a target that still has this layout version. If it has a declared key, the
   * attempt must have pinned it, and its rows must not have changed since.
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

  /**
   * Adds, drops, renames or widens fields of a target that still has this layout version. It keeps
   * its files.
   *
   * @param fields all of the target's fields from now on, each with its identity
   * @param cascade whether to drop the views that use a dropped field, which are otherwise an error
   * @param constraints all of the target's from now on. If the attempt has read the target to check
   *     them, its rows must not have changed since.
   * @param formerIndexes must still be its {@link Table#plainIndexes}
   */
  record AlterFields(
      long layoutVersion,
      List<Field> fields,
      boolean cascade,
      List<TableConstraint> constraints,
      List<TableConstraint> formerIndexes)
      implements TableChange {
    public AlterFields(long layoutVersion, List<Field> fields, boolean cascade) {
      this(layoutVersion, fields, cascade, List.of(), List.of());
    }

    public boolean wasPlannedFor(Table table) {
      return table.layoutVersion() == layoutVersion && table.plainIndexes().equals(formerIndexes);
    }

    public boolean changesOnlyPlainIndexesOf(Table table) {
      if (!fields.equals(Field.identified(table.fields()))) {
        return false;
      }
      Table after = table.withConstraints(constraints);
      return !after.plainIndexes().equals(table.plainIndexes())
          && otherConstraintsOf(after).equals(otherConstraintsOf(table));
    }

    private static List<TableConstraint> otherConstraintsOf(Table table) {
      return table.constraints().stream()
          .filter(each -> each.kind() != TableConstraint.Kind.INDEX)
          .toList();
    }

    @Override
    public List<DataFile> files() {
      return List.of();
    }
  }

  /**
   * Gives fields other types or other values, by replacing every file. The target's rows must not
   * have changed.
   *
   * @param fields as if the files were kept, so an added field has its initial value
   * @param converted the positions that those fields had
   * @param layouts must still be all the second layouts that store one of them. They lose their
   *     files.
   */
  record ConvertFields(
      AlterFields fields,
      long dataVersion,
      TableContents contents,
      List<Integer> converted,
      List<RetypedLayout> layouts)
      implements TableChange {
    /** A second layout, and how it is declared from now on, in terms of the fields that it had. */
    public record RetypedLayout(String name, List<Integer> fields, Layout before, Layout after) {}

    /**
     * Whether a layout holds values that the change converts. A stored join goes stale by itself.
     */
    public static boolean outdates(List<Integer> converted, SecondLayout layout) {
      return !layout.isJoin() && layout.fields().stream().anyMatch(converted::contains);
    }

    @Override
    public List<DataFile> files() {
      return contents.files();
    }
  }

  /**
   * Deletes some rows and adds others, as DELETE, UPDATE and MERGE do. The attempt must have pinned
   * the target, and the rows on which it {@linkplain SubpartitionDependency depends} must not have
   * changed since.
   *
   * @param added the new rows, perhaps none. Its unique keys are ignored.
   * @param deletions for the files that lose some of their rows
   * @param dropped the files that lose all their rows
   * @param uniqueKeys of the table after the change
   * @param privileges what the job's user needs on the target
   * @param recipe present in a patch, which stands for a {@link Replace} by the query that made the
   *     target. That must still have its recipe, and two copies of each file that it keeps.
   */
  record ChangeRows(
      Append added,
      List<Deletion> deletions,
      List<FileId> dropped,
      List<List<Integer>> uniqueKeys,
      List<Privilege> privileges,
      Optional<Recipe> recipe)
      implements TableChange {
    public ChangeRows(
        Append added,
        List<Deletion> deletions,
        List<FileId> dropped,
        List<List<Integer>> uniqueKeys,
        List<Privilege> privileges) {
      this(added, deletions, dropped, uniqueKeys, privileges, Optional.empty());
    }

    /** A data file, and the deletion vector that takes the place of any that it has. */
    public record Deletion(FileId file, DataFile vector) {}

    /** The deletion vectors, and then the files of the new rows. */
    @Override
    public List<DataFile> files() {
      return Stream.concat(deletions.stream().map(Deletion::vector), added.files().stream())
          .toList();
    }

    /** The table's files that lose rows. */
    public List<FileId> touched() {
      return Stream.concat(deletions.stream().map(Deletion::file), dropped.stream()).toList();
    }

    public ChangeRows withUniqueKeys(List<List<Integer>> others) {
      return new ChangeRows(added, deletions, dropped, others, privileges, recipe);
    }

    private ChangeRows replacingFiles(List<DataFile> files) {
      return new ChangeRows(
          (Append) added.withFiles(files.subList(deletions.size(), files.size())),
          IntStream.range(0, deletions.size())
              .mapToObj(i -> new Deletion(deletions.get(i).file(), files.get(i)))
              .toList(),
          dropped,
          uniqueKeys,
          privileges,
          recipe);
    }
  }

  /** Deletes all rows that the target has when the change is published. */
  record Truncate() implements TableChange {

    @Override
    public List<DataFile> files() {
      return List.of();
    }
  }

  /**
   * Drops the target, which must exist. Views that read it are an error without {@code cascade}.
   */
  record Drop(boolean cascade) implements TableChange {
    public Drop() {
      this(false);
    }

    @Override
    public List<DataFile> files() {
      return List.of();
    }
  }

  /**
   * Replaces some files by others with the same rows. No version that a plan can rely on changes,
   * and INSERTs may have been published meanwhile. The attempt must have pinned the target.
   *
   * @param secondLayout the layout whose files these are, or empty for the table's own
   * @param replaced files that each second layout of the table covers either all or none of
   * @param erases whether it also makes it the table's goal to erase what has been deleted so far
   * @param regroups whether rows may change subpartitions, because a release has corrected a
   *     function of those
   */
  record Compact(
      Optional<String> secondLayout,
      List<FileId> replaced,
      List<DataFile> files,
      boolean erases,
      boolean regroups)
      implements TableChange {
    public Compact(Optional<String> secondLayout, List<FileId> replaced, List<DataFile> files) {
      this(secondLayout, replaced, files, false, false);
    }

    /** The part of the table whose files are replaced. */
    public TablePart part() {
      return TablePart.filesOf(secondLayout);
    }
  }

  /**
   * Stores a second layout that covers all files of the target as the attempt pinned it.
   *
   * @param replaces the version of the layout that has this name, or empty if there must be none
   * @param fields as in {@link SecondLayout}, as are {@code omittedKeys}, {@code automatic} and
   *     {@code join}
   * @param contents the layout's files, described as a table of their own
   */
  record BuildLayout(
      String name,
      OptionalLong replaces,
      List<Integer> fields,
      List<Value> omittedKeys,
      boolean automatic,
      TableContents contents,
      Optional<StoredJoin> join)
      implements TableChange {
    @Override
    public List<DataFile> files() {
      return contents.files();
    }
  }

  /**
   * Adds to a second layout the rows of the remainder that it had when the attempt pinned it.
   *
   * @param rows the new files. Their layout version is the version of the second layout.
   */
  record ExtendLayout(String name, Append rows) implements TableChange {
    @Override
    public List<DataFile> files() {
      return rows.files();
    }
  }

  /** Drops a second layout of the target, which must have it. */
  record DropLayout(String name) implements TableChange {
    @Override
    public List<DataFile> files() {
      return List.of();
    }
  }
}
