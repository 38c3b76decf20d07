package io.stowage.catalog.table;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import io.stowage.catalog.job.TableChange;
import io.stowage.model.table.DataFile;
import io.stowage.model.table.Field;
import io.stowage.model.table.FieldStatistics;
import io.stowage.model.table.FileId;
import io.stowage.model.table.LiveRowsId;
import io.stowage.model.table.Table;
import io.stowage.model.table.TableConstraint;
import io.stowage.model.table.TableManifest;
import io.stowage.model.table.TableStatistics;
import io.stowage.model.type.Value;
import io.stowage.protocol.version.SoftwareRelease;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Makes a version of a table from the files of several that are live. It changes nothing. */
public record VersionSplicer(TableMetadataStore tables) {
  /** With their deletion vectors. */
  public List<DataFile> filesOf(TableVersion version) {
    return withGroupsOf(version).dataFiles(version).toList();
  }

  /** The values that a version's files have, some of them many times. */
  public Stream<Optional<Value>> subpartitionsOf(TableVersion version) {
    return version.files().map(this::group, AttemptFileGroup::subpartition);
  }

  public Stream<Optional<Value>> subpartitionsOf(List<FileId> files) {
    return StoredFileSet.of(
            files.stream(), Maps.toMap(Lists.transform(files, FileId::attempt), this::group)::get)
        .map(this::group, AttemptFileGroup::subpartition);
  }

  /** Whether the files of one version can be a part of the other. */
  public boolean fit(TableVersion one, TableVersion other) {
    return fieldsOf(one).equals(fieldsOf(other))
        && one.table().layout().equals(other.table().layout())
        && one.formerCuts().equals(other.formerCuts())
        && enforcedOf(other).equals(enforcedOf(one));
  }

  /** A CREATE INDEX spells out the ids that the fields have anyway. */
  private List<Field> fieldsOf(TableVersion version) {
    return tables.clusterVersion() >= SoftwareRelease.CAREFUL_MENDS_VERSION
        ? Field.identified(version.table().fields())
        : version.table().fields();
  }

  private static List<TableConstraint> enforcedOf(TableVersion version) {
    return version.table().constraints().stream()
        .filter(it -> it.kind().isEnforced())
        .map(it -> it.asInherited(false))
        .toList();
  }

  /**
   * A version with other files. Its second layouts fare as under a DELETE and an INSERT. Nothing
   * checks its keys.
   *
   * @param donors the versions that the new files come from, all of which {@link #fit}
   */
  public TableVersion withFiles(
      TableVersion base, List<DataFile> files, Collection<TableVersion> donors, long number) {
    Table table = base.table();
    TableManifest before = withGroupsOf(base).manifest(base);
    Set<LiveRowsId> kept = LiveRowsId.allOf(files);
    List<FileId> touched =
        before.files().stream()
            .filter(file -> !kept.contains(file.liveRowsId()))
            .map(DataFile::id)
            .toList();
    var contents =
        new TableChange.TableContents(
            table.fields(),
            table.layout(),
            List.of(),
            statisticsOf(base, donors, SecondLayoutChanges.rows(files)),
            files);
    TableManifest next =
        SecondLayoutChanges.afterRowChange(
            before,
            TableManifestBuilder.of(table.name(), contents, table.layoutVersion(), number),
            touched,
            number);
    var whole =
        new TableManifest(
            next.table().withConstraints(table.constraints()).withUnordered(table.unordered()),
            next.files(),
            next.layouts());
    Map<Long, AttemptFileGroup> groups = new HashMap<>();
    return TableVersion.of(whole, number, attempt -> groups.computeIfAbsent(attempt, this::group))
        .after(base, this::group);
  }

  /** As if all the versions had been appended to each other, and most of the rows deleted. */
  private static List<FieldStatistics> statisticsOf(
      TableVersion base, Collection<TableVersion> donors, long rows) {
    List<TableStatistics> all =
        Stream.concat(Stream.of(base), donors.stream())
            .map(version -> version.table().statistics())
            .toList();
    long total = all.stream().mapToLong(TableStatistics::rows).sum();
    return IntStream.range(0, base.table().fields().size())
        .mapToObj(
            field ->
                all.stream()
                    .map(each -> each.fields().get(field))
                    .reduce(AppendStatisticsMerger::statistics)
                    .orElseThrow()
                    .afterDeleting(rows, total))
        .toList();
  }

  private TableVersionSet withGroupsOf(TableVersion version) {
    return TableVersionSet.EMPTY.with(tables.liveFiles().groupsOf(version));
  }

  private AttemptFileGroup group(long attempt) {
    return tables.liveFiles().group(attempt).orElseThrow();
  }
}
