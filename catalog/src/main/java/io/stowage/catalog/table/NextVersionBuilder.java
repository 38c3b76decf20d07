package io.stowage.catalog.table;

import com.google.common.base.Suppliers;
import io.stowage.catalog.job.TableChange;
import io.stowage.catalog.job.TableGoals;
import io.stowage.model.table.DataFile;
import io.stowage.model.table.SecondLayout;
import io.stowage.model.table.Table;
import io.stowage.model.table.TableManifest;
import io.stowage.model.table.TablePart;
import io.stowage.protocol.version.SoftwareRelease;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** Works out what would be stored for a table after a change. It changes nothing itself. */
public final class NextVersionBuilder {
  private final TableMetadataStore tables;
  private final LiveFileIndex liveFiles;
  private final UnaryOperator<String> nameOf;
  private final IntSupplier clusterVersion;

  NextVersionBuilder(
      TableMetadataStore tables, UnaryOperator<String> nameOf, IntSupplier clusterVersion) {
    this.tables = tables;
    this.liveFiles = tables.liveFiles();
    this.nameOf = nameOf;
    this.clusterVersion = clusterVersion;
  }

  /**
   * What would be stored under the key after an attempt's change, which must not conflict. Empty if
   * the table is dropped. It changes nothing.
   */
  public Optional<TableVersionSet> withChange(
      String key, long attempt, TableChange change, long number) {
    TableGoals goals = tables.versionsOf(key).goals();
    return withNextVersion(key, attempt, change, number)
        .map(
            next -> {
              Table table = next.current().orElseThrow().table();
              return next.with(
                  goals
                      .after(change, tables.table(key), table)
                      .withLostRows(goals.hasLostRowsAfter(change) && tracksLostRows(table))
                      .withGrown(
                          OvergrownTableFinder.mustRecordGrowth(
                              tables.versionsOf(key), change, table)));
            });
  }

  private boolean tracksLostRows(Table table) {
    return clusterVersion.getAsInt() >= SoftwareRelease.CATALOG_ERASURE_VERSION
        && table.rangeLayouts().findAny().isPresent();
  }

  /** What {@link TableMetadataStore#copyAndAppend} would store. It changes nothing. */
  public TableVersionSet withCopy(
      String from, String to, Optional<TableChange.Append> rows, long number) {
    TableVersion current = tables.versionsOf(from).current().orElseThrow();
    TableGoals goals = tables.versionsOf(from).goals();
    if (rows.isPresent()) {
      return withSmallChange(from, to, () -> current, rows.get(), number).with(goals);
    }
    TableVersion version = current.copiedAs(nameOf.apply(to), number);
    return withCurrent(
            tables.versionsOf(to).with(sharedGroups(to, version.attempts())), version, true)
        .with(goals);
  }

  /**
   * What would be stored under the key if it got the files of a version, which are all live. Only
   * in this way can deleted rows come back, so it starts a {@linkplain TableVersion#lineage
   * lineage}.
   */
  public TableVersionSet withFilesOf(String key, TableVersion version, long columnsDroppedAt) {
    TableGoals goals = tables.versionsOf(key).goals();
    TableVersion next = hasLineages() ? version.inLineage(version.number()) : version;
    return withCurrent(tables.versionsOf(key).with(liveFiles.groupsOf(version)), next, true)
        .with(
            new TableGoals(
                columnsDroppedAt,
                goals.erasedThrough(),
                false,
                tracksLostRows(version.table()),
                false));
  }

  TableVersionSet withPublished(String key, TableManifest manifest, long number) {
    List<AttemptFileGroup> written = newGroupsOfAllParts(manifest);
    TableVersionSet known = withGroupsOf(key, manifest, written);
    TableVersion next = TableVersion.of(manifest, number, known::group);
    return withVersion(key, asSuccessorIn(known, next), written);
  }

  private Optional<TableVersionSet> withNextVersion(
      String key, long attempt, TableChange change, long number) {
    TableVersionSet base = tables.versionsOf(key);
    if (TableExcerpt.sufficesFor(change)) {
      return Optional.of(withSmallChange(key, key, () -> base.pinnedBy(attempt), change, number));
    }
    return TableChangeApplier.next(
            nameOf.apply(key),
            Suppliers.memoize(
                () ->
                    change instanceof TableChange.Truncate
                        ? TableExcerpt.forChange(base, base.current().orElseThrow(), change)
                            .manifest()
                        : tables.manifest(key).orElseThrow()),
            () -> tables.pinnedManifest(key, attempt),
            change,
            number)
        .map(manifest -> withPublished(key, withoutErasedValues(manifest, change), number));
  }

  /** Nobody knows whether the least, greatest and most frequent values were of deleted rows. */
  private TableManifest withoutErasedValues(TableManifest next, TableChange change) {
    return change.erases()
            && next.table().statistics().areEstimated()
            && clusterVersion.getAsInt() >= SoftwareRelease.CATALOG_ERASURE_VERSION
        ? new TableManifest(next.table().withoutValuesInStatistics(), next.files(), next.layouts())
        : next;
  }

  private TableVersionSet withSmallChange(
      String from, String to, Supplier<TableVersion> read, TableChange change, long number) {
    TableVersionSet base = tables.versionsOf(from);
    String name = nameOf.apply(to);
    TableVersion current = base.current().orElseThrow();
    var excerpt = TableExcerpt.forChange(base, current.copiedAs(name, current.number()), change);
    TableManifest changed =
        TableChangeApplier.next(
                name,
                excerpt::manifest,
                () -> TableExcerpt.forChange(base, read.get(), change).manifest(),
                change,
                number)
            .map(manifest -> withoutErasedValues(manifest, change))
            .orElseThrow();
    List<AttemptFileGroup> written = newGroupsOfAllParts(changed);
    TableVersionSet known = withGroupsOf(from, changed, written);
    TableVersion next =
        excerpt.completed(TableVersion.of(changed, number, known::group), change, known::group);
    return withVersion(to, asSuccessorIn(known, next), written);
  }

  private TableVersion asSuccessorIn(TableVersionSet known, TableVersion next) {
    return known
        .current()
        .filter(_ -> clusterVersion.getAsInt() >= SoftwareRelease.FORMER_CUTS_VERSION)
        .map(
            current -> {
              TableVersion successor = next.after(current, known::group);
              return hasLineages() ? successor.inLineageOf(current, known::group) : successor;
            })
        .orElse(next);
  }

  private boolean hasLineages() {
    return clusterVersion.getAsInt() >= SoftwareRelease.LINEAGE_VERSION;
  }

  private TableVersionSet withGroupsOf(
      String key, TableManifest manifest, List<AttemptFileGroup> written) {
    return tables
        .versionsOf(key)
        .with(written)
        .with(sharedGroups(key, manifest.allFiles().map(file -> file.id().attempt())));
  }

  private TableVersionSet withVersion(
      String key, TableVersion version, List<AttemptFileGroup> written) {
    List<AttemptFileGroup> shared = sharedGroups(key, version.attempts());
    return withCurrent(
        tables.versionsOf(key).with(written).with(shared), version, !shared.isEmpty());
  }

  private List<AttemptFileGroup> newGroupsOfAllParts(TableManifest manifest) {
    List<AttemptFileGroup> written = new ArrayList<>(newGroups(manifest));
    for (SecondLayout layout : manifest.table().secondLayouts()) {
      written.addAll(newGroups(manifest.part(new TablePart.InLayout(layout.name()))));
    }
    return written;
  }

  /** The groups of those attempts whose files another table has too. */
  private List<AttemptFileGroup> sharedGroups(String key, Stream<Long> attempts) {
    return attempts
        .distinct()
        .filter(attempt -> !liveFiles.keysOf(attempt).stream().allMatch(key::equals))
        .flatMap(attempt -> liveFiles.group(attempt).stream())
        .toList();
  }

  private TableVersionSet withCurrent(
      TableVersionSet versionSet, TableVersion version, boolean hasOthersFiles) {
    TableVersionSet next = versionSet.succeededBy(Optional.of(version)).pruned(tables::isPinned);
    return hasOthersFiles ? next.trimmed() : next;
  }

  private List<AttemptFileGroup> newGroups(TableManifest manifest) {
    List<DataFile> written =
        manifest.files().stream()
            .flatMap(DataFile::storedFiles)
            .filter(file -> !tables.replicas().hasFilesOf(file.id().attempt()))
            .toList();
    return written.isEmpty()
        ? List.of()
        : List.of(
            AttemptFileGroup.of(
                written.getFirst().id().attempt(),
                manifest.table().layout().partitioning(),
                written));
  }
}
