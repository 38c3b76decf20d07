package io.stowage.catalog.table;

import io.stowage.catalog.job.TableChange;
import io.stowage.model.table.FileId;
import io.stowage.model.table.SecondLayout;
import io.stowage.model.table.Table;
import io.stowage.model.table.TableManifest;
import io.stowage.model.table.TablePart;
import io.stowage.model.table.TableStatistics;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongFunction;
import java.util.stream.Stream;

/**
 * A version of a table with only the files that a change concerns. The catalog answers nobody while
 * it applies a change, so a DELETE of one row must not list a million files.
 *
 * <pre>
 *   version            a b c d e
 *   excerpt            a b c            the files that a compaction replaces, and the oldest
 *   changed excerpt    a f              by {@link TableChangeApplier}, as if it were the table
 *   next version       a d e f          with its rows counted again
 * </pre>
 *
 * <p>The result must be exactly what the change makes of the whole manifest, since the logs of
 * earlier releases were applied in that way.
 */
record TableExcerpt(TableVersion version, TableManifest manifest) {
  /** Those of these files that the version has, as its own or in a second layout. */
  static TableExcerpt of(TableVersionSet versionSet, TableVersion version, Stream<FileId> ids) {
    StoredFileSet wanted = StoredFileSet.of(ids.filter(versionSet::knows), versionSet::group);
    return new TableExcerpt(version, versionSet.manifest(version.restrictedTo(wanted)));
  }

  /** Whether a change can be applied to an excerpt. The others concern every file, or none. */
  static boolean sufficesFor(TableChange change) {
    return switch (change) {
      case TableChange.Append _,
          TableChange.ChangeRows _,
          TableChange.Compact _,
          TableChange.AlterFields _,
          TableChange.ExtendLayout _,
          TableChange.DropLayout _ ->
          true;
      case TableChange.Create _,
          TableChange.Replace _,
          TableChange.Truncate _,
          TableChange.Rewrite _,
          TableChange.ConvertFields _,
          TableChange.BuildLayout _,
          TableChange.Drop _ ->
          false;
    };
  }

  static TableExcerpt forChange(
      TableVersionSet versionSet, TableVersion version, TableChange change) {
    Stream<FileId> concerned =
        switch (change) {
          case TableChange.ChangeRows rows -> rows.touched().stream();
          case TableChange.Compact compact -> compact.replaced().stream();
          case TableChange.ExtendLayout extend -> remainder(versionSet, version, extend.name());
          case TableChange.Truncate _ -> decidingOnLayouts(versionSet, version);
          default -> Stream.empty();
        };
    // An append asks whether the table has any file.
    Stream<FileId> oldest = version.files().map(versionSet::group, AttemptFileGroup::id).limit(1);
    return of(versionSet, version, Stream.concat(oldest, concerned));
  }

  /** A layout that covers any file is emptied with its table, and any other keeps what it has. */
  private static Stream<FileId> decidingOnLayouts(
      TableVersionSet versionSet, TableVersion version) {
    return version.layouts().values().stream()
        .flatMap(
            layout -> {
              StoredFileSet covered = version.files().minus(layout.remainder());
              return covered.isEmpty()
                  ? layout.files().map(versionSet::group, AttemptFileGroup::id)
                  : covered.map(versionSet::group, AttemptFileGroup::id).limit(1);
            });
  }

  static Stream<FileId> remainder(TableVersionSet versionSet, TableVersion version, String layout) {
    return Optional.ofNullable(version.layouts().get(layout)).stream()
        .flatMap(files -> files.remainder().map(versionSet::group, AttemptFileGroup::id));
  }

  /**
   * Puts the files that were left out back.
   *
   * @param changed what the change has made of the excerpt
   */
  TableVersion completed(
      TableVersion changed, TableChange change, LongFunction<AttemptFileGroup> groups) {
    TableVersion before = TableVersion.of(manifest, version.number(), groups);
    StoredFileSet files = version.files().replacing(before.files(), changed.files());
    var counter =
        new SliceRowCounter(
            groups,
            version
                .deletionVectors()
                .replacing(before.deletionVectors(), changed.deletionVectors()),
            version.formerCuts());
    Optional<TablePart> rewritten = partWithOtherFiles(change);
    boolean inTable = rewritten.equals(Optional.of(TablePart.WHOLE));
    Table table = changed.table();
    Map<String, TableVersion.LayoutFileSets> layoutFiles = new HashMap<>();
    List<SecondLayout> layouts = new ArrayList<>();
    for (SecondLayout layout : table.secondLayouts()) {
      boolean emptied = inTable && layout.version() == changed.number();
      TableVersion.LayoutFileSets own =
          emptied
              ? new TableVersion.LayoutFileSets(StoredFileSet.EMPTY, files)
              : version.filesOf(layout).replacing(before.filesOf(layout), changed.filesOf(layout));
      TableStatistics stored =
          rewritten.equals(Optional.of(new TablePart.InLayout(layout.name())))
              ? counter.count(own.files(), layout.layout(), layout.statistics())
              : layout.statistics();
      TableStatistics uncovered =
          counter.count(own.remainder(), table.layout(), table.statistics());
      layoutFiles.put(layout.name(), own);
      layouts.add(layout.withCounts(stored, uncovered.rows(), uncovered.files()));
    }
    return new TableVersion(
        table
            .withStatistics(
                inTable
                    ? counter.count(files, table.layout(), table.statistics())
                    : table.statistics())
            .withSecondLayouts(layouts),
        changed.number(),
        files,
        counter.vectors(),
        layoutFiles,
        Optional.empty());
  }

  private static Optional<TablePart> partWithOtherFiles(TableChange change) {
    return switch (change) {
      case TableChange.Append _, TableChange.ChangeRows _ -> Optional.of(TablePart.WHOLE);
      case TableChange.Compact compact -> Optional.of(compact.part());
      case TableChange.ExtendLayout extend -> Optional.of(new TablePart.InLayout(extend.name()));
      default -> Optional.empty();
    };
  }
}
