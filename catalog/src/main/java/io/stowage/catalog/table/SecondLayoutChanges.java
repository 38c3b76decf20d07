package io.stowage.catalog.table;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import io.stowage.catalog.job.TableChange;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.table.DataFile;
import io.stowage.model.table.Field;
import io.stowage.model.table.FileId;
import io.stowage.model.table.SecondLayout;
import io.stowage.model.table.Table;
import io.stowage.model.table.TableManifest;
import io.stowage.model.table.TableManifest.LayoutFiles;
import io.stowage.model.table.TablePart;
import io.stowage.model.table.TableStatistics;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Keeps a table's second layouts true as the table and the layouts change.
 *
 * <p>The invariant is that a layout holds exactly the rows of the table's files outside its
 * <em>remainder</em>, apart from the keys that it omits. For example:
 *
 * <pre>
 *                                 table's files    remainder
 *   ADD LAYOUT                    a b              none
 *   INSERT c, INSERT d            a b c d          c d
 *   compact a and b into e        e c d            c d
 *   compact c and d into f        e f              f
 *   REFRESH, racing INSERT g      e f g            g
 *   rewrite e, f and g into h     h                h      the layout is emptied
 * </pre>
 *
 * <p>In the last step, file h has some rows that the layout holds and some that it does not. The
 * layout then loses its files and covers nothing, and the next refresh builds it again.
 */
final class SecondLayoutChanges {
  /** Each layout is sent with its table to every job that plans against that table. */
  private static final int MAX_PER_TABLE = 32;

  private SecondLayoutChanges() {}

  /**
   * Gives a table the layouts of its previous version, and adds its new files to their remainders.
   */
  static TableManifest afterAppend(TableManifest before, TableManifest after) {
    Set<FileId> added = Sets.difference(ids(after.files()), ids(before.files())).immutableCopy();
    TableManifest next = after;
    for (SecondLayout layout : before.table().secondLayouts()) {
      next =
          put(next, layout, filesOf(before, layout), Sets.union(remainder(before, layout), added));
    }
    return next;
  }

  /**
   * Gives a table the layouts of its previous version, after some files have been replaced by
   * others with the same rows.
   *
   * @param version the version of any layout that has to be emptied
   */
  static TableManifest afterRewrite(TableManifest before, TableManifest after, long version) {
    Set<FileId> old = ids(before.files());
    Set<FileId> now = ids(after.files());
    Set<FileId> replaced = Sets.difference(old, now).immutableCopy();
    TableManifest next = after;
    for (SecondLayout layout : before.table().secondLayouts()) {
      Set<FileId> remainder = remainder(before, layout);
      if (mixes(replaced, remainder)) {
        next = emptied(next, layout, version);
      } else if (Collections.disjoint(replaced, remainder)) {
        next = put(next, layout, filesOf(before, layout), remainder);
      } else {
        Set<FileId> covered = Sets.difference(old, remainder);
        next = put(next, layout, filesOf(before, layout), Sets.difference(now, covered));
      }
    }
    return next;
  }

  /**
   * Gives a table the layouts of its previous version, after some files have lost rows and others
   * may have been added. A layout that covers a file which lost rows is emptied.
   */
  static TableManifest afterRowChange(
      TableManifest before, TableManifest after, Collection<FileId> touched, long version) {
    TableManifest next = afterAppend(before, after);
    for (SecondLayout layout : before.table().secondLayouts()) {
      if (!remainder(before, layout).containsAll(touched)) {
        next = emptied(next, layout, version);
      }
    }
    return next;
  }

  /** Whether some of these files are in a layout's remainder, and some are not. */
  static boolean mixes(Collection<FileId> files, Set<FileId> remainder) {
    return files.stream().map(remainder::contains).distinct().count() > 1;
  }

  /**
   * Adds a layout, or replaces it.
   *
   * @param read the table as the build read it. Files that were added since form the remainder.
   */
  static TableManifest built(
      TableManifest current, TableManifest read, TableChange.BuildLayout build, long version) {
    Table table = current.table();
    if (build.replaces().isEmpty() && table.secondLayouts().size() >= MAX_PER_TABLE) {
      throw new StowageException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "table \"%s\" has %d second layouts already; drop one with ALTER TABLE ... DROP LAYOUT"
              .formatted(table.name(), MAX_PER_TABLE));
    }
    TableManifest stored =
        TableManifestBuilder.of(table.name(), build.contents(), version, version);
    SecondLayout layout =
        new SecondLayout(
            build.name(),
            build.fields(),
            build.contents().layout(),
            version,
            stored.table().statistics(),
            build.omittedKeys(),
            0,
            0,
            build.automatic(),
            Field.idsOf(build.contents().fields()),
            build.join());
    if (!layout.isJoin()) {
      requireRowsOf(read, build.files(), layout);
    }
    return put(
        current, layout, stored.files(), Sets.difference(ids(current.files()), ids(read.files())));
  }

  /** Adds to a layout the rows of the remainder that it had in {@code read}. */
  static TableManifest extended(
      TableManifest current, TableManifest read, TableChange.ExtendLayout extend, long version) {
    SecondLayout layout = current.table().secondLayout(extend.name());
    requireRowsOf(read.part(new TablePart.Remainder(layout.name())), extend.files(), layout);
    TableManifest stored =
        TableManifestBuilder.appended(
            current.part(new TablePart.InLayout(layout.name())), extend.rows(), version);
    return put(
        current,
        storedAs(layout, stored.table(), version),
        stored.files(),
        Sets.difference(remainder(current, layout), remainder(read, layout)));
  }

  /** Merges some files of a layout. It keeps its version, since it holds the same rows. */
  static TableManifest compacted(TableManifest current, String name, TableChange.Compact compact) {
    SecondLayout layout = current.table().secondLayout(name);
    TableManifest stored =
        TableManifestBuilder.compacted(current.part(new TablePart.InLayout(name)), compact);
    return put(
        current,
        storedAs(layout, stored.table(), layout.version()),
        stored.files(),
        remainder(current, layout));
  }

  /** Keeps a layout's definition, but none of its files. */
  static TableManifest emptied(TableManifest manifest, SecondLayout layout, long version) {
    return put(
        manifest,
        withoutFiles(layout, manifest.table(), version),
        List.of(),
        ids(manifest.files()));
  }

  /** The same layout with no rows, so that all the table's files are its remainder. */
  static SecondLayout withoutFiles(SecondLayout layout, Table table, long version) {
    return new SecondLayout(
        layout.name(),
        layout.fields(),
        layout.layout(),
        version,
        TableStatistics.empty(layout.fields().size()),
        layout.omittedKeys(),
        table.statistics().rows(),
        table.statistics().files(),
        layout.automatic(),
        layout.storedIds(),
        layout.join());
  }

  static TableManifest dropped(TableManifest manifest, String name) {
    Table table = manifest.table();
    return new TableManifest(
        table.withSecondLayouts(
            table.secondLayouts().stream().filter(other -> !other.name().equals(name)).toList()),
        manifest.files(),
        Maps.filterKeys(manifest.layouts(), other -> !other.equals(name)));
  }

  static Set<FileId> ids(List<DataFile> files) {
    return files.stream().map(DataFile::id).collect(Collectors.toSet());
  }

  /** Adds or replaces a layout, and counts the rows and files of its remainder. */
  private static TableManifest put(
      TableManifest manifest, SecondLayout layout, List<DataFile> files, Set<FileId> remainder) {
    List<DataFile> uncovered =
        manifest.files().stream().filter(file -> remainder.contains(file.id())).toList();
    SecondLayout counted =
        new SecondLayout(
            layout.name(),
            layout.fields(),
            MetadataInterner.layout(layout.layout()),
            layout.version(),
            layout.statistics(),
            layout.omittedKeys(),
            rows(uncovered),
            uncovered.size(),
            layout.automatic(),
            layout.storedIds(),
            layout.join());
    TableManifest others = dropped(manifest, layout.name());
    Map<String, LayoutFiles> layoutFiles = new HashMap<>(others.layouts());
    layoutFiles.put(layout.name(), new LayoutFiles(files, ids(uncovered)));
    List<SecondLayout> layouts =
        Stream.concat(others.table().secondLayouts().stream(), Stream.of(counted))
            .sorted(Comparator.comparing(SecondLayout::name))
            .toList();
    return new TableManifest(
        manifest.table().withSecondLayouts(layouts), manifest.files(), layoutFiles);
  }

  private static SecondLayout storedAs(SecondLayout layout, Table stored, long version) {
    return new SecondLayout(
        layout.name(),
        layout.fields(),
        stored.layout(),
        version,
        stored.statistics(),
        layout.omittedKeys(),
        layout.remainderRows(),
        layout.remainderFiles(),
        layout.automatic(),
        layout.storedIds(),
        layout.join());
  }

  /** Checks that a job wrote as many rows as it read, or fewer if the layout omits some keys. */
  private static void requireRowsOf(
      TableManifest read, List<DataFile> written, SecondLayout layout) {
    long missing = rows(read.files()) - rows(written);
    TableManifestBuilder.require(
        layout.omittedKeys().isEmpty() ? missing == 0 : missing >= 0,
        read.table().name(),
        "layout \"%s\" was not given the rows that were read for it".formatted(layout.name()));
  }

  static long rows(List<DataFile> files) {
    return files.stream().mapToLong(DataFile::rows).sum();
  }

  private static List<DataFile> filesOf(TableManifest manifest, SecondLayout layout) {
    return Objects.requireNonNull(manifest.layouts().get(layout.name())).files();
  }

  private static Set<FileId> remainder(TableManifest manifest, SecondLayout layout) {
    return Objects.requireNonNull(manifest.layouts().get(layout.name())).remainder();
  }
}
