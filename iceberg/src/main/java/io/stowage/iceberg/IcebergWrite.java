package io.stowage.iceberg;

import io.stowage.model.error.SqlState;
import io.stowage.model.external.ExternalColumn;
import io.stowage.model.external.ExternalUrls;
import io.stowage.model.external.WrittenObject;
import io.stowage.model.plan.LogicalWrite;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableProperties;

/** One attempt's write to an Iceberg table: where its files go, and the commit that adds them. */
public final class IcebergWrite {
  private final IcebergTableName name;
  private final IcebergAppendTarget target;
  private final boolean creates;
  private final String attempt = UUID.randomUUID().toString();

  private IcebergWrite(IcebergAppendTarget target, boolean creates) {
    this.name = target.name();
    this.target = target;
    this.creates = creates;
  }

  public static IcebergWrite append(IcebergAppendTarget target) {
    return new IcebergWrite(target, false);
  }

  /** Stages a table with the fields, buckets and order of a write, to learn its folder. */
  public static IcebergWrite create(IcebergTableName name, LogicalWrite write) {
    return name.translatingErrors(
        () -> {
          try (CatalogConnection connection = CatalogConnection.open(name.location())) {
            Table staged =
                IcebergTableCreator.of(name, write).stage(connection, Optional.empty()).table();
            return new IcebergWrite(new IcebergAppendTarget(name, staged), true);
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
        ExternalUrls.canonical(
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
