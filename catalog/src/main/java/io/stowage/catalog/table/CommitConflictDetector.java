package io.stowage.catalog.table;

import io.stowage.catalog.job.JobAttempt;
import io.stowage.catalog.job.SubpartitionDependency;
import io.stowage.catalog.job.TableChange;
import io.stowage.catalog.naming.StorageKeys;
import io.stowage.model.table.DataFile;
import io.stowage.model.table.FileId;
import io.stowage.model.table.SecondLayout;
import io.stowage.model.table.Table;
import io.stowage.model.table.TableManifest;
import io.stowage.model.table.TablePart;
import io.stowage.protocol.version.SoftwareRelease;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * Decides whether a change can still be applied, after whatever other jobs have done to its target
 * since the attempt began.
 */
public final class CommitConflictDetector {
  private final TableMetadataStore tables;
  private final JobAttempt attempt;
  private final String key;
  private final int clusterVersion;
  private final Optional<SubpartitionDependency> dependency;

  /** The attempt must have a target, and {@code key} is that of what its name means now. */
  public CommitConflictDetector(
      TableMetadataStore tables,
      JobAttempt attempt,
      String key,
      int clusterVersion,
      Optional<SubpartitionDependency> dependency) {
    this.dependency = dependency;
    this.tables = tables;
    this.attempt = attempt;
    this.key = key;
    this.clusterVersion = clusterVersion;
  }

  /** Returns the reason why the change cannot be applied, if there is one. */
  public Optional<String> conflict(TableChange change) {
    Optional<Table> current = tables.table(key);
    boolean applies =
        current
            .map(table -> !hasPinnedAnother() && appliesTo(table, change))
            .orElseGet(
                () ->
                    change instanceof TableChange.Create
                        || (change instanceof TableChange.Replace replace
                            && !attempt.readsTarget()
                            && replace.wasPlannedFor(current)));
    String event =
        current.isEmpty()
            ? "dropped"
            : change instanceof TableChange.Create ? "created" : "changed";
    return applies
        ? Optional.empty()
        : Optional.of(
            "table \"%s\" was %s by another job"
                .formatted(StorageKeys.nameOf(attempt.target().orElseThrow()), event));
  }

  /** Whether the target's name has passed to another table since the attempt read it. */
  private boolean hasPinnedAnother() {
    return attempt.readsTarget()
        && attempt.inputs().stream()
            .filter(
                input ->
                    attempt.target().equals(Optional.of(input.table()))
                        || clusterVersion < SoftwareRelease.SWAPPED_TARGET_VERSION)
            .noneMatch(input -> input.key().equals(key));
  }

  private boolean appliesTo(Table table, TableChange change) {
    return switch (change) {
      case TableChange.Create _ -> false;
      case TableChange.Replace replace ->
          replace.wasPlannedFor(Optional.of(table))
              && (!attempt.readsTarget() || hasSameRows(table));
      case TableChange.Append append ->
          table.layoutVersion() == append.layoutVersion()
              && (table.declaredKeys().isEmpty()
                  || (attempt.readsTarget() && hasNeededRows(table, append)));
      case TableChange.Rewrite rewrite ->
          table.layoutVersion() == rewrite.layoutVersion()
              && table.dataVersion() == rewrite.dataVersion()
              && (!attempt.readsTarget() || stillHasAll());
      case TableChange.AlterFields alter ->
          alter.wasPlannedFor(table) && (!attempt.readsTarget() || hasSameRows(table));
      case TableChange.ConvertFields convert ->
          convert.fields().wasPlannedFor(table)
              && table.dataVersion() == convert.dataVersion()
              && retypesAllLayouts(table, convert);
      case TableChange.ChangeRows rows ->
          hasNeededRows(table, rows.added())
              && hasSameLayout(table)
              && (!rows.isPatch() || table.recipe().isPresent())
              && areUnchanged(rows.touched(), TablePart.WHOLE);
      case TableChange.Drop _, TableChange.Truncate _ -> true;

      case TableChange.Compact compact -> hasSameLayout(table) && canCompact(table, compact);
      case TableChange.BuildLayout build ->
          hasSameLayout(table)
              && versionOf(table, build.name()).equals(build.replaces())
              && stillHasAll();
      case TableChange.ExtendLayout extend ->
          versionOf(table, extend.name()).equals(OptionalLong.of(extend.rows().layoutVersion()))
              && stillHasRemainder(extend.name());
      case TableChange.DropLayout drop -> table.findSecondLayout(drop.name()).isPresent();
    };
  }

  private boolean canCompact(Table table, TableChange.Compact compact) {
    if (compact.secondLayout().filter(layout -> versionOf(table, layout).isEmpty()).isPresent()) {
      return false;
    }
    TableManifest current = current(compact.replaced());
    return areUnchanged(compact.replaced(), compact.part())
        && current.layouts().values().stream()
            .noneMatch(layout -> SecondLayoutChanges.mixes(compact.replaced(), layout.remainder()));
  }

  /** Whether every file that the attempt read is still in the table, with the same rows. */
  private boolean stillHasAll() {
    return stillHas(
        TablePart.WHOLE,
        tables.manifest(key).orElseThrow(),
        tables.pinnedManifest(key, attempt.number()));
  }

  /** Likewise, for the files that a layout did not cover. */
  private boolean stillHasRemainder(String layout) {
    List<FileId> read =
        TableExcerpt.remainder(tables.versionsOf(key), pinnedVersion(), layout).toList();
    return stillHas(new TablePart.Remainder(layout), current(read), pinned(read));
  }

  private boolean stillHas(TablePart part, TableManifest current, TableManifest pinned) {
    return liveRows(current.part(part))
        .entrySet()
        .containsAll(liveRows(pinned.part(part)).entrySet());
  }

  /** Whether these files are still in a part, with the rows that the attempt has read. */
  private boolean areUnchanged(List<FileId> files, TablePart part) {
    Map<FileId, Object> now = liveRows(current(files).part(part));
    Map<FileId, Object> read = liveRows(pinned(files));
    return files.stream()
        .allMatch(
            file ->
                now.containsKey(file)
                    && now.get(file).equals(read.getOrDefault(file, now.get(file))));
  }

  /** Old logs must have the outcomes that counting the rows gave them. */
  private Map<FileId, Object> liveRows(TableManifest manifest) {
    Function<DataFile, Object> identity =
        clusterVersion >= SoftwareRelease.LINEAGE_VERSION ? DataFile::liveRowsId : DataFile::rows;
    return manifest.files().stream().collect(Collectors.toMap(DataFile::id, identity));
  }

  private TableManifest pinned(List<FileId> only) {
    return TableExcerpt.of(tables.versionsOf(key), pinnedVersion(), only.stream()).manifest();
  }

  /**
   * A change without a conflict, as it applies to the table now. The keys that its attempt has
   * inferred for the table do not hold for rows that others have written since.
   */
  public TableChange rebased(TableChange change) {
    if (!(change instanceof TableChange.ChangeRows rows)) {
      return change;
    }
    Table table = tables.table(key).orElseThrow();
    return hasSameRows(table)
        ? rows
        : rows.withUniqueKeys(rows.added().files().isEmpty() ? table.uniqueKeys() : List.of());
  }

  /** Whether the subpartitions on which the change depends still have the rows that it read. */
  private boolean hasNeededRows(Table table, TableChange.Append added) {
    if (hasSameRows(table)) {
      return true;
    }
    if (dependency.isEmpty()
        || !hasSameLayout(table)
        || table.layout().subpartitioning().isEmpty()
        || !(added.files().isEmpty() || added.layout().equals(table.layout()))) {
      return false;
    }
    TableVersionSet versions = tables.versionsOf(key);
    TableVersion current = versions.current().orElseThrow();
    return current
        .dataFilesUnlike(pinnedVersion(), versions::group)
        .plus(pinnedVersion().dataFilesUnlike(current, versions::group))
        .map(versions::group, AttemptFileGroup::subpartition)
        .noneMatch(changed -> changed.map(dependency.get()::includes).orElse(true));
  }

  private boolean hasSameRows(Table table) {
    return pinnedTable().dataVersion() == table.dataVersion();
  }

  private boolean hasSameLayout(Table table) {
    return pinnedTable().layoutVersion() == table.layoutVersion();
  }

  private static boolean retypesAllLayouts(Table table, TableChange.ConvertFields convert) {
    return table.secondLayouts().stream()
        .filter(own -> TableChange.ConvertFields.outdates(convert.converted(), own))
        .map(own -> List.of(own.name(), own.fields(), own.layout()))
        .toList()
        .equals(
            convert.layouts().stream()
                .map(it -> List.of(it.name(), it.fields(), it.before()))
                .toList());
  }

  private Table pinnedTable() {
    return pinnedVersion().table();
  }

  private TableVersion pinnedVersion() {
    return tables.versionsOf(key).pinnedBy(attempt.number());
  }

  private TableManifest current(List<FileId> only) {
    TableVersionSet versionSet = tables.versionsOf(key);
    return TableExcerpt.of(versionSet, versionSet.current().orElseThrow(), only.stream())
        .manifest();
  }

  private static OptionalLong versionOf(Table table, String layout) {
    return table.findSecondLayout(layout).stream().mapToLong(SecondLayout::version).findAny();
  }
}
