package io.stowage.catalog.table;

import io.stowage.catalog.job.TableChange;
import io.stowage.model.table.Recipe;
import io.stowage.model.table.SecondLayout;
import io.stowage.model.table.TableConstraint;
import io.stowage.model.table.TableManifest;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/** Computes the next version of a table from a committed change. */
public final class TableChangeApplier {
  private TableChangeApplier() {}

  /**
   * Returns a table after a change that does not conflict, or empty if it is dropped. Throws if the
   * change is not valid.
   *
   * @param current the table as it is now, with all its second layouts, or a {@link TableExcerpt}
   * @param read the table as the job pinned it. Only builds and refreshes of layouts ask for it.
   * @param version a number that no version has had
   */
  public static Optional<TableManifest> next(
      String name,
      Supplier<TableManifest> current,
      Supplier<TableManifest> read,
      TableChange change,
      long version) {
    return Optional.ofNullable(
            switch (change) {
              case TableChange.Create(TableChange.TableContents contents) ->
                  TableManifestBuilder.of(name, contents, version, version);
              case TableChange.Replace(TableChange.TableContents contents, _, _) ->
                  TableManifestBuilder.of(name, contents, version, version);
              case TableChange.Append append ->
                  SecondLayoutChanges.afterAppend(
                      current.get(), TableManifestBuilder.appended(current.get(), append, version));
              case TableChange.ChangeRows rows ->
                  RowChangeApplier.changed(current.get(), rows, version);
              case TableChange.Truncate _ -> RowChangeApplier.truncated(current.get(), version);
              case TableChange.Rewrite rewrite ->
                  SecondLayoutChanges.afterRewrite(
                      current.get(),
                      TableManifestBuilder.rewritten(current.get(), rewrite, version),
                      version);
              case TableChange.AlterFields alter
                  when alter.changesOnlyPlainIndexesOf(current.get().table()) ->
                  new FieldAlteration(current.get(), alter.fields(), version)
                      .applyUnderSameVersions();
              case TableChange.AlterFields alter ->
                  new FieldAlteration(current.get(), alter.fields(), version).apply();
              case TableChange.ConvertFields convert -> converted(current.get(), convert, version);
              case TableChange.Compact compact when compact.secondLayout().isPresent() ->
                  SecondLayoutChanges.compacted(
                      current.get(), compact.secondLayout().get(), compact);
              case TableChange.Compact compact ->
                  SecondLayoutChanges.afterRewrite(
                      current.get(),
                      TableManifestBuilder.compacted(current.get(), compact),
                      version);
              case TableChange.BuildLayout build ->
                  SecondLayoutChanges.built(current.get(), read.get(), build, version);
              case TableChange.ExtendLayout extend ->
                  SecondLayoutChanges.extended(current.get(), read.get(), extend, version);
              case TableChange.DropLayout(String layout) ->
                  SecondLayoutChanges.dropped(current.get(), layout);
              case TableChange.Drop _ -> null;
            })
        .map(
            next ->
                new TableManifest(
                    next.table()
                        .withConstraints(constraintsAfter(change, current))
                        .withRecipe(recipeAfter(change, current))
                        .withUnordered(isUnorderedAfter(change, current)),
                    next.files(),
                    next.layouts()));
  }

  private static boolean isUnorderedAfter(TableChange change, Supplier<TableManifest> current) {
    if (change instanceof TableChange.Create create) {
      return create.contents().unordered();
    }
    return change instanceof TableChange.Replace replace
        ? replace.contents().unordered()
        : current.get().table().unordered();
  }

  private static List<TableConstraint> constraintsAfter(
      TableChange change, Supplier<TableManifest> current) {
    return switch (change) {
      case TableChange.Create create -> create.contents().constraints();
      case TableChange.Replace replace -> replace.contents().constraints();
      case TableChange.AlterFields alter -> alter.constraints();
      case TableChange.ConvertFields convert -> convert.fields().constraints();
      case TableChange.Append _,
          TableChange.ChangeRows _,
          TableChange.Truncate _,
          TableChange.Rewrite _,
          TableChange.Compact _,
          TableChange.BuildLayout _,
          TableChange.ExtendLayout _,
          TableChange.DropLayout _,
          TableChange.Drop _ ->
          current.get().table().constraints();
    };
  }

  /** A recipe outlasts only what a patch may keep although a replacement would undo it. */
  private static Optional<Recipe> recipeAfter(TableChange change, Supplier<TableManifest> current) {
    return switch (change) {
      case TableChange.Create create -> create.contents().recipe();
      case TableChange.Replace replace -> replace.contents().recipe();
      case TableChange.ChangeRows rows -> rows.recipe();
      case TableChange.BuildLayout build ->
          current.get().table().recipe().filter(_ -> build.automatic());
      case TableChange.Compact _, TableChange.ExtendLayout _, TableChange.DropLayout _ ->
          current.get().table().recipe();
      case TableChange.Append _,
          TableChange.Truncate _,
          TableChange.Rewrite _,
          TableChange.AlterFields _,
          TableChange.ConvertFields _,
          TableChange.Drop _ ->
          Optional.empty();
    };
  }

  private static TableManifest converted(
      TableManifest current, TableChange.ConvertFields convert, long version) {
    TableManifest before = current;
    for (TableChange.ConvertFields.RetypedLayout layout : convert.layouts()) {
      SecondLayout retyped =
          current.table().secondLayout(layout.name()).retyped(layout.after(), Optional.empty());
      before = SecondLayoutChanges.emptied(before, retyped, version);
    }
    String name = current.table().name();
    TableManifest after = TableManifestBuilder.of(name, convert.contents(), version, version);
    TableManifestBuilder.require(
        after.table().statistics().rows() == current.table().statistics().rows(),
        name,
        "converting it changed the number of its rows");
    return SecondLayoutChanges.afterRewrite(
        new FieldAlteration(before, convert.fields().fields(), version).apply(), after, version);
  }
}
