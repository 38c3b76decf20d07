package io.stowage.iceberg;

import io.stowage.model.error.SqlState;
import io.stowage.model.external.ExternalColumn;
import io.stowage.model.external.ExternalUrls;
import io.stowage.model.external.WrittenObject;
import io.stowage.model.plan.LogicalWrite;
import io.stowage.model.table.Field;
import io.stowage.model.type.ScaleRange;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.IntStream;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableProperties;

/** One attempt's write to an Iceberg table: where its files go, and the commit that adds them. */
public final class IcebergWrite {
  private final IcebergTableName name;
  private final IcebergAppendTarget target;
  private final boolean creates;
  private final String attempt;

  /** The write that creates the table, while the scales of its NUMERICs are still to be chosen. */
  private final Optional<LogicalWrite> unscaled;

  private IcebergWrite(
      IcebergAppendTarget target,
      boolean creates,
      String attempt,
      Optional<LogicalWrite> unscaled) {
    this.attempt = attempt;
    this.unscaled = unscaled;
    this.name = target.name();
    this.target = target;
    this.creates = creates;
  }

  public static IcebergWrite append(IcebergAppendTarget target) {
    return new IcebergWrite(target, false, UUID.randomUUID().toString(), Optional.empty());
  }

  /** Stages a table with the fields, buckets and order of a write, to learn its folder. */
  public static IcebergWrite create(IcebergTableName name, LogicalWrite write) {
    IcebergAppendTarget staged =
        stage(IcebergTableCreator.of(name, write, Map.of()), Optional.empty());
    return new IcebergWrite(staged, true, UUID.randomUUID().toString(), Optional.of(write));
  }

  /** The positions of a new table's NUMERIC fields whose types depend on the rows. */
  public List<Integer> fieldsWithoutScale() {
    List<Field> fields = unscaled.map(LogicalWrite::fields).orElse(List.of());
    return IntStream.range(0, fields.size())
        .filter(field -> ScaleRange.isMeasuredFor(fields.get(field).type()))
        .boxed()
        .toList();
  }

  /** The same write to the same folder, with types that hold these scales. */
  public IcebergWrite withScales(Map<Integer, ScaleRange> measured) {
    IcebergTableCreator creator = IcebergTableCreator.of(name, unscaled.orElseThrow(), measured);
    return new IcebergWrite(
        stage(creator, Optional.of(target.table().location())), true, attempt, Optional.empty());
  }

  private static IcebergAppendTarget stage(IcebergTableCreator creator, Optional<String> folder) {
    IcebergTableName name = creator.name();
    return name.translatingErrors(
        () -> {
          try (CatalogConnection connection = CatalogConnection.open(name.location())) {
            return new IcebergAppendTarget(name, creator.stage(connection, folder).table());
          }
        });
  }

  /** Whether the table exists. */
  public static boolean exists(IcebergTableName name) {
    return name.pin().isPresent();
  }

  public IcebergTableName name() {
    return name;
  }

  public boolean creates() {
    return creates;
  }

  /** The columns of the files to write. */
  public List<ExternalColumn> columns() {
    return target.columns().external();
  }

  /** The start of the URLs of this attempt's data files. */
  public String urlPrefix() {
    return folder(TableProperties.WRITE_DATA_LOCATION, "data") + "/" + attempt + "-";
  }

  public String descriptionUrl() {
    return folder(TableProperties.WRITE_METADATA_LOCATION, "metadata")
        + "/stowage-"
        + attempt
        + (creates && TableRegistration.suits(name) ? TableRegistration.ENDING : ".commit");
  }

  private String folder(String property, String usual) {
    Table table = target.table();
    String folder =
        ExternalUrls.literal(
            table.properties().getOrDefault(property, table.location() + "/" + usual));
    if (!name.location().contains(folder)) {
      throw name.error(
          SqlState.INSUFFICIENT_PRIVILEGE,
          "keeps its files in %s, which is not under %s".formatted(folder, name.location()));
    }
    return folder;
  }

  /**
   * Writes down what is to be committed, so that another coordinator could commit it too. A new
   * table may be given another name.
   */
  public IcebergCommit describe(List<WrittenObject> files, String job, IcebergTableName under) {
    CommitDescription described =
        CommitDescription.of(
            target.table(), files.stream().map(new WrittenFileConverter(target)::convert));
    described.write(name.location(), descriptionUrl());
    Optional<Table> current = creates ? Optional.empty() : name.pin();
    IcebergCommit commit =
        new IcebergCommit(
            under,
            job,
            urlPrefix(),
            creates ? "" : IcebergCommit.idOf(target.table()),
            IcebergCommit.currentSnapshotOf(current),
            descriptionUrl());
    commit.prepareRegistration(described);
    return commit;
  }
}
