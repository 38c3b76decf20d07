package io.stowage.catalog.table;

import io.stowage.catalog.reply.ManifestPage;
import io.stowage.catalog.reply.ManifestPosition;
import io.stowage.catalog.reply.UnlistedFiles;
import io.stowage.model.layout.Layout;
import io.stowage.model.table.DataFile;
import io.stowage.model.table.FileId;
import io.stowage.model.table.FileSelection;
import io.stowage.model.table.SecondLayout;
import io.stowage.model.table.TableManifest;
import io.stowage.model.type.Value;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Cuts the lists of files for one reply, so that no reply grows with a table. All the pages that
 * one pager makes share its room.
 */
public final class ManifestPager {

  /** A table with more files is listed only on request, outside the log and in part. */
  private static final int MOST_FILES_UNASKED = 128;

  /** A pinned table as Begin describes it: with all its files, or with none. */
  public record Opening(TableManifest manifest, Optional<UnlistedFiles> unlisted) {}

  private long room;

  private ManifestPager(long room) {
    this.room = room;
  }

  public static ManifestPager forOneReply() {
    return new ManifestPager(MetadataSize.PAGE);
  }

  static TableManifest whole(
      TableVersionSet versionSet, TableVersion version, Predicate<String> wanted) {
    return new ManifestPager(Long.MAX_VALUE)
        .page(versionSet, version, start(version.table().name(), version, wanted), 0)
        .manifest();
  }

  /** The first page of a version, with the second layouts whose names are {@code wanted}. */
  public ManifestPage first(
      String key, TableVersionSet versionSet, TableVersion version, Predicate<String> wanted) {
    return page(versionSet, version, start(key, version, wanted));
  }

  Opening open(
      String key, TableVersionSet versionSet, TableVersion version, Predicate<String> wanted) {
    ManifestPosition start = start(key, version, wanted);
    long files =
        version.table().statistics().files()
            + start.layouts().stream()
                .mapToLong(name -> version.table().secondLayout(name).statistics().files())
                .sum();
    if (files <= MOST_FILES_UNASKED) {
      ManifestPage all = page(versionSet, version, start);
      if (all.next().isEmpty()) {
        return new Opening(all.manifest(), Optional.empty());
      }
    }
    ManifestPage none = new ManifestPager(0).page(versionSet, version, start);
    return new Opening(
        none.manifest(),
        Optional.of(
            new UnlistedFiles(start, none.holdersDigest(), subpartitions(versionSet, version))));
  }

  /** As in {@link UnlistedFiles}. */
  public Optional<List<Value>> subpartitions(TableVersionSet versionSet, TableVersion version) {
    List<Value> values = version.subpartitions(versionSet::group);
    room -= MetadataSize.sum(values, MetadataSize::of);
    return Optional.of(values)
        .filter(_ -> room > 0 && version.table().layout().subpartitioning().isPresent());
  }

  private static ManifestPosition start(
      String key, TableVersion version, Predicate<String> wanted) {
    List<String> layouts =
        version.table().secondLayouts().stream().map(SecondLayout::name).filter(wanted).toList();
    return new ManifestPosition(
        key, version.table().name(), version.number(), layouts, FileSelection.ALL, 0, 0, 0);
  }

  /** Empty if the version is no longer current or pinned. */
  public Optional<ManifestPage> next(TableVersionSet versionSet, ManifestPosition from) {
    return versionSet.versions().stream()
        .filter(version -> version.number() == from.version())
        .findFirst()
        .map(version -> page(versionSet, version, from));
  }

  private ManifestPage page(
      TableVersionSet versionSet, TableVersion version, ManifestPosition from) {
    return page(versionSet, version, from, versionSet.holdersDigest(version));
  }

  private ManifestPage page(
      TableVersionSet versionSet, TableVersion version, ManifestPosition from, long holdersDigest) {
    List<SecondLayout> layouts =
        from.layouts().stream().map(version.table()::secondLayout).toList();
    List<List<DataFile>> parts =
        Stream.<List<DataFile>>generate(ArrayList::new).limit(1L + layouts.size()).toList();
    Optional<ManifestPosition> next = Optional.empty();
    for (int part = from.part(); part < parts.size() && next.isEmpty(); part++) {
      Optional<SecondLayout> layout =
          part == 0 ? Optional.empty() : Optional.of(layouts.get(part - 1));
      ManifestPosition start = part == from.part() ? from : from.at(part, 0, 0);
      next = fill(parts.get(part), versionSet, version, layout, start);
    }
    Map<String, TableManifest.LayoutFiles> layoutFiles = new HashMap<>();
    for (int i = 0; i < layouts.size(); i++) {
      StoredFileSet remainder = version.filesOf(layouts.get(i)).remainder();
      Set<FileId> uncovered =
          parts.getFirst().stream()
              .map(DataFile::id)
              .filter(
                  id ->
                      remainder.contains(id.attempt(), versionSet.group(id.attempt()).indexOf(id)))
              .collect(Collectors.toSet());
      layoutFiles.put(
          layouts.get(i).name(), new TableManifest.LayoutFiles(parts.get(i + 1), uncovered));
    }
    var manifest =
        new TableManifest(
            version.table().withSecondLayouts(layouts), parts.getFirst(), layoutFiles);
    return new ManifestPage(manifest.inPartitionOrder(), next, holdersDigest);
  }

  /** Adds the files of one part, oldest first. Returns where it ran out of room, if it did. */
  private Optional<ManifestPosition> fill(
      List<DataFile> files,
      TableVersionSet versionSet,
      TableVersion version,
      Optional<SecondLayout> secondLayout,
      ManifestPosition from) {
    StoredFileSet stored =
        secondLayout.map(each -> version.filesOf(each).files()).orElse(version.files());
    Layout layout = secondLayout.map(SecondLayout::layout).orElse(version.table().layout());
    for (var ofAttempt : stored.positions().entrySet()) {
      long attempt = ofAttempt.getKey();
      if (attempt < from.attempt()) {
        continue;
      }
      AttemptFileGroup group = versionSet.group(attempt);
      BitSet indexes =
          secondLayout.isPresent()
              ? ofAttempt.getValue()
              : group.selected(ofAttempt.getValue(), from.selection(), layout);
      int start = attempt == from.attempt() ? from.index() : 0;
      for (int i = indexes.nextSetBit(start); i >= 0; i = indexes.nextSetBit(i + 1)) {
        if (room <= 0) {
          return Optional.of(from.at(from.part(), attempt, i));
        }
        DataFile file = group.file(i, layout, version.formerCuts());
        files.add(version.deletionVectors().attach(file, versionSet::group));
        room -= MetadataSize.inMessage(files.getLast());
      }
    }
    return Optional.empty();
  }
}
