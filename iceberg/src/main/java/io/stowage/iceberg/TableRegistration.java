package io.stowage.iceberg;

import static org.apache.iceberg.TableProperties.METADATA_PREVIOUS_VERSIONS_MAX;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.external.ExternalUrls;
import io.stowage.model.external.Location;
import io.stowage.storage.objectstore.ObjectStore;
import java.util.Optional;
import java.util.function.Predicate;
import org.apache.iceberg.BaseTransaction;
import org.apache.iceberg.HasTableOperations;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;
import org.apache.iceberg.Transaction;
import org.apache.iceberg.UpdateProperties;

/**
 * Creates a table in a REST catalog by registering a metadata file. An ordinary creation needs only
 * a free name, so a late request would create the table again after it was dropped. To register it,
 * the server must read the file, which is deleted as soon as the table has moved on to another.
 */
public final class TableRegistration {
  /** That of the description of a commit that has such a file. */
  static final String ENDING = ".create";

  private static final String STEP = "stowage.step";

  private final IcebergTableName name;
  private final String url;

  private TableRegistration(IcebergTableName name, String url) {
    this.name = name;
    this.url = url;
  }

  static boolean suits(IcebergTableName name) {
    return name.location().option(Location.CATALOG).filter("rest"::equals).isPresent();
  }

  /** Catalogs take the start of a metadata file's name for its version. */
  public static Optional<TableRegistration> of(IcebergTableName name, String description) {
    return Optional.of(description)
        .filter(it -> it.endsWith(ENDING))
        .map(it -> it.replaceFirst("/([^/]+)$", "/00000-$1.metadata.json"))
        .map(url -> new TableRegistration(name, url));
  }

  void write(Transaction creation) {
    TableMetadataParser.write(
        ((BaseTransaction) creation).currentMetadata(),
        new LocationFileIo(name.location()).newOutputFile(url));
  }

  boolean isWritten() {
    return ObjectStore.of(name.location()).find(url).isPresent();
  }

  void send(CatalogConnection connection) {
    var _ = connection.takeErrorStatus();
    connection.catalog().registerTable(name.identifier(), url);
  }

  StowageException refusal(RuntimeException failure) {
    return new StowageException(
        SqlState.FEATURE_NOT_SUPPORTED,
        "%s. CREATE TABLE needs a REST catalog to register tables; allow that, or create the table with another engine and fill it with INSERT"
            .formatted(name.translate(failure).getMessage()));
  }

  /** The caller knows that no table has the file. */
  public void delete() {
    ObjectStore.of(name.location()).delete(url);
  }

  /** The file stays unless the job's own table is seen to do without it. */
  void retire(Predicate<Table> isOwn) {
    boolean isUnused =
        name.translatingErrors(
            () -> {
              try (CatalogConnection connection = CatalogConnection.open(name.location())) {
                Table table = connection.catalog().loadTable(name.identifier());
                if (isOwn.test(table) && namesTheFile(table)) {
                  moveOn(table);
                }
                return isOwn.test(table) && !namesTheFile(table);
              }
            });
    if (isUnused) {
      delete();
    }
  }

  /** Some tools read all the files in a table's log, so the file must leave that too. */
  private static void moveOn(Table table) {
    Optional<String> usual =
        Optional.ofNullable(table.properties().get(METADATA_PREVIOUS_VERSIONS_MAX))
            .filter(_ -> !table.properties().containsKey(STEP));
    table.updateProperties().set(STEP, "1").commit();
    table.updateProperties().set(STEP, "2").set(METADATA_PREVIOUS_VERSIONS_MAX, "1").commit();
    UpdateProperties restore = table.updateProperties().remove(STEP);
    usual.ifPresentOrElse(
        value -> restore.set(METADATA_PREVIOUS_VERSIONS_MAX, value),
        () -> restore.remove(METADATA_PREVIOUS_VERSIONS_MAX));
    restore.commit();
  }

  private boolean namesTheFile(Table table) {
    TableMetadata current = ((HasTableOperations) table).operations().current();
    String file = ExternalUrls.nameOf(url);
    return current.metadataFileLocation() == null
        || current.metadataFileLocation().endsWith(file)
        || current.previousFiles().stream().anyMatch(entry -> entry.file().endsWith(file));
  }
}
