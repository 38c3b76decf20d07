package io.stowage.catalog.night;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Sets;
import com.google.common.hash.Hashing;
import io.stowage.catalog.job.TableChange;
import io.stowage.catalog.nightrecord.NameWrite;
import io.stowage.catalog.nightrecord.TouchedUnits;
import io.stowage.catalog.schema.CatalogObjects;
import io.stowage.catalog.table.TableVersion;
import io.stowage.catalog.table.VersionSplicer;
import io.stowage.model.schema.WriteExtent;
import io.stowage.model.table.DataFile;
import io.stowage.model.table.Table;
import io.stowage.model.type.Value;
import io.stowage.model.type.ValueTextFormat;
import io.stowage.protocol.version.SoftwareRelease;
import io.stowage.protocol.wire.LayoutMessageCodec;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Tells to which units the files and changes of a table belong. */
record TableUnits(CatalogObjects objects) {
  /**
   * Tables with the same scheme put each row into the same unit. The text of a subpartitioning does
   * not tell that, since {@code at::date} is bound to the time zone of its declaration.
   */
  long schemeOf(Table table) {
    if (!areExact() || table.layout().subpartitioning().isEmpty()) {
      return spellingOf(table);
    }
    byte[] bound = LayoutMessageCodec.encode(table.layout()).getSubpartitioning().toByteArray();
    return Hashing.murmur3_128()
            .newHasher()
            .putLong(spellingOf(table))
            .putBytes(bound)
            .hash()
            .asLong()
        | 1;
  }

  /**
   * Gives writes the units that a table has now. Cluster version 8 stored only the spelling of a
   * scheme, which holds if the table has not been declared again since the write.
   */
  UnaryOperator<NameWrite> inUnitsOf(Optional<Table> table) {
    long scheme = table.map(this::schemeOf).orElse(0L);
    long spelling = table.map(TableUnits::spellingOf).orElse(0L);
    long declaredAt = table.map(Table::layoutVersion).orElse(0L);
    return write -> {
      TouchedUnits units = write.units();
      if (units.scheme() == scheme
          || (units.scheme() == spelling
              && declaredAt < Math.min(write.at(), write.author().doneAt()))) {
        return write.with(new TouchedUnits(scheme, units.added(), units.edited(), units.fresh()));
      }
      // The subpartition that it has replaced is none of the present ones.
      return (areExact() && write.extent() == WriteExtent.SUBPARTITION
              ? write.with(WriteExtent.EDIT)
              : write)
          .with(units.under(scheme));
    };
  }

  private boolean areExact() {
    return objects.clusterVersion().getAsInt() >= SoftwareRelease.EXACT_UNITS_VERSION;
  }

  /** Whether each unit has the same meaning in both tables. */
  boolean agree(Table one, Table other) {
    return !areExact() || schemeOf(one) == schemeOf(other);
  }

  private static long spellingOf(Table table) {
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
  TouchedUnits touchedBy(TableChange change, TableVersion version, boolean findsFresh) {
    var files = new VersionSplicer(objects.tables());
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
