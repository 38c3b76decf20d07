package io.stowage.catalog.night;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Sets;
import com.google.common.hash.Hashing;
import io.stowage.catalog.job.TableChange;
import io.stowage.catalog.nightrecord.TouchedUnits;
import io.stowage.catalog.table.TableVersion;
import io.stowage.catalog.table.VersionSplicer;
import io.stowage.model.schema.WriteExtent;
import io.stowage.model.table.DataFile;
import io.stowage.model.table.Table;
import io.stowage.model.type.Value;
import io.stowage.model.type.ValueTextFormat;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Tells to which units the files and changes of a table belong. */
final class TableUnits {
  private TableUnits() {}

  static long schemeOf(Table table) {
    return table
        .layout()
        .subpartitioning()
        .map(
            by ->
                hashOf(by.sql(field -> table.fields().get(field).name()) + " " + by.type().kind()))
        .orElse(0L);
  }

  static long unitOf(Table table, Optional<Value> subpartition) {
    return table
        .layout()
        .subpartitioning()
        .flatMap(
            by ->
                subpartition.map(
                    value ->
                        hashOf(
                            value instanceof Value.Null
                                ? ""
                                : "=" + ValueTextFormat.format(by.type().heldAs(), value))))
        .orElse(TouchedUnits.ALL);
  }

  /** Empty if the change leaves the rows and the definition as they are. */
  static Optional<WriteExtent> extentOf(TableChange change, Optional<Table> table) {
    return Optional.ofNullable(
        switch (change) {
          case TableChange.Append _ -> WriteExtent.APPEND;
          case TableChange.ChangeRows rows ->
              rows.isPatch() ? WriteExtent.DEFINITION : WriteExtent.EDIT;
          case TableChange.Truncate _ -> WriteExtent.EDIT;
          case TableChange.AlterFields alter
              when alter.changesOnlyPlainIndexesOf(table.orElseThrow()) ->
              null;
          case TableChange.Create _,
              TableChange.Replace _,
              TableChange.Drop _,
              TableChange.AlterFields _,
              TableChange.ConvertFields _ ->
              WriteExtent.DEFINITION;
          case TableChange.Rewrite _,
              TableChange.Compact _,
              TableChange.BuildLayout _,
              TableChange.ExtendLayout _,
              TableChange.DropLayout _ ->
              null;
        });
  }

  /** Those of a change of rows that is about to be made. */
  static TouchedUnits touchedBy(
      TableChange change, TableVersion version, VersionSplicer files, boolean findsFresh) {
    Table table = version.table();
    Function<Stream<Optional<Value>>, Set<Long>> units =
        values -> values.distinct().map(value -> unitOf(table, value)).collect(Collectors.toSet());
    TouchedUnits touched =
        switch (change) {
          case TableChange.Append append ->
              new TouchedUnits(
                  schemeOf(table),
                  units.apply(append.files().stream().map(DataFile::subpartition)),
                  Set.of(),
                  Set.of());
          case TableChange.ChangeRows rows ->
              new TouchedUnits(
                  schemeOf(table),
                  units.apply(rows.added().files().stream().map(DataFile::subpartition)),
                  units.apply(files.subpartitionsOf(rows.touched())),
                  Set.of());
          default -> TouchedUnits.WHOLE;
        };
    if (!findsFresh || table.statistics().files() == 0) {
      return touched.withFresh(findsFresh ? TouchedUnits.EVERYTHING : Set.of());
    }
    return touched.all().contains(TouchedUnits.ALL)
        ? touched
        : touched.withFresh(
            Sets.difference(touched.added(), units.apply(files.subpartitionsOf(version))));
  }

  /** It is never that of all units. */
  private static long hashOf(String text) {
    return Hashing.murmur3_128().hashString(text, UTF_8).asLong() | 1;
  }
}
