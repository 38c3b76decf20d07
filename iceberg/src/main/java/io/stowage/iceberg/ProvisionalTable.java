package io.stowage.iceberg;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.stowage.model.external.Location;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Function;
import org.apache.iceberg.catalog.Catalog;
import org.apache.iceberg.catalog.TableIdentifier;

/**
 * A new table under a name that is used only once. Creating a table needs only a free name, so a
 * late request would create it again after it was dropped. Renaming this one can succeed only once.
 */
public record ProvisionalTable(IcebergTableName name) {
  /**
   * A new name beside a table's. It is empty for a REST catalog, which need not be able to rename,
   * and may let a user create tables who can neither rename nor drop them.
   */
  public static Optional<ProvisionalTable> beside(IcebergTableName table, String job) {
    String path =
        "%s.%s%s"
            .formatted(
                table.identifier().namespace(),
                prefixOf(job),
                UUID.randomUUID().toString().substring(24));
    return table
        .location()
        .option(Location.CATALOG)
        .filter("jdbc"::equals)
        .map(_ -> new ProvisionalTable(new IcebergTableName(table.location(), path)));
  }

  private static String prefixOf(String job) {
    return "_stowage_%s_"
        .formatted(UUID.nameUUIDFromBytes(job.getBytes(UTF_8)).toString().replace("-", ""));
  }

  public void renameTo(IcebergTableName other) {
    var _ =
        inCatalog(
            catalog -> {
              catalog.renameTable(name.identifier(), other.identifier());
              return other;
            });
  }

  /** Keeps its files. Returns whether it was still there, and so has never been renamed. */
  public boolean drop() {
    return inCatalog(catalog -> catalog.dropTable(name.identifier(), false));
  }

  /** Drops those that the attempts of an ended job have left, by dying as they had created them. */
  public void dropAllOf(String job) {
    var _ =
        inCatalog(
            catalog -> {
              for (TableIdentifier each : catalog.listTables(name.identifier().namespace())) {
                if (each.name().startsWith(prefixOf(job))) {
                  catalog.dropTable(each, false);
                }
              }
              return job;
            });
  }

  private <T> T inCatalog(Function<Catalog, T> call) {
    return name.translatingErrors(
        () -> {
          try (CatalogConnection connection = CatalogConnection.open(name.location())) {
            return call.apply(connection.catalog());
          }
        });
  }
}
