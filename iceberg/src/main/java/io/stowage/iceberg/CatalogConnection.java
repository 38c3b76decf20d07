package io.stowage.iceberg;

import io.stowage.model.external.Location;
import java.io.Closeable;
import java.io.IOException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.logging.Level;
import java.util.logging.Logger;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.CatalogProperties;
import org.apache.iceberg.StaticTableOperations;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.catalog.Catalog;
import org.apache.iceberg.catalog.Namespace;
import org.apache.iceberg.catalog.SessionCatalog;
import org.apache.iceberg.catalog.SupportsNamespaces;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.exceptions.AlreadyExistsException;
import org.apache.iceberg.exceptions.NoSuchTableException;
import org.apache.iceberg.jdbc.JdbcCatalog;
import org.apache.iceberg.rest.HTTPClient;
import org.apache.iceberg.rest.RESTSessionCatalog;
import org.apache.iceberg.rest.RESTUtil;

/** A connection to the REST or JDBC catalog that a location's options name. */
final class CatalogConnection implements AutoCloseable {
  private static final String TIMEOUT_MILLIS = "60000";

  /** Iceberg's names for the options that are passed on to it. */
  private static final Map<String, String> PROPERTIES =
      Map.of(
          Location.CATALOG_URI, CatalogProperties.URI,
          Location.CATALOG_WAREHOUSE, CatalogProperties.WAREHOUSE_LOCATION,
          Location.CATALOG_USER, "jdbc.user",
          Location.CATALOG_PASSWORD, "jdbc.password",
          Location.CATALOG_TOKEN, "token",
          Location.CATALOG_CREDENTIAL, "credential",
          Location.CATALOG_SCOPE, "scope",
          Location.CATALOG_OAUTH2_URI, "oauth2-server-uri");

  /** The library logs several lines for each call, and exceptions that may quote credentials. */
  private static final Logger LIBRARY_LOG = Logger.getLogger("org.apache.iceberg");

  static {
    LIBRARY_LOG.setLevel(Level.OFF);
  }

  private final LocationFileIo files;
  private final Catalog catalog;
  private final Closeable client;

  /** The HTTP status of a REST catalog's last error, or zero. */
  private final AtomicInteger status;

  private CatalogConnection(
      LocationFileIo files, Catalog catalog, Closeable client, AtomicInteger status) {
    this.status = status;
    this.files = files;
    this.catalog = catalog;
    this.client = client;
  }

  static CatalogConnection open(Location location) {
    LocationFileIo files = new LocationFileIo(location);
    String name = location.option(Location.CATALOG_NAME).orElse(location.name());
    AtomicInteger status = new AtomicInteger();
    Map<String, String> properties = new HashMap<>();
    PROPERTIES.forEach(
        (option, property) ->
            location.option(option).ifPresent(value -> properties.put(property, value)));
    if (location.option(Location.CATALOG).orElseThrow().equals("jdbc")) {
      properties.putIfAbsent(CatalogProperties.WAREHOUSE_LOCATION, location.url());
      JdbcCatalog jdbc = new JdbcCatalog(_ -> files, null, true);
      jdbc.initialize(name, properties);
      return new CatalogConnection(files, jdbc, jdbc, status);
    }
    properties.put("rest.client.connection-timeout-ms", TIMEOUT_MILLIS);
    properties.put("rest.client.socket-timeout-ms", TIMEOUT_MILLIS);
    properties.put("rest.client.max-retries", "2");
    // On, the REST catalog would get a report of each scan and commit, which gains Stowage nothing
    // and was not measured. It is off because each report is one more request. Turn it on only if a
    // catalog's operator needs them. journal/iceberg-catalogs.md describes these catalogs.
    properties.put("rest-metrics-reporting-enabled", "false");
    RESTSessionCatalog rest =
        new RESTSessionCatalog(
            config ->
                StatusRecordingClient.around(
                    HTTPClient.builder(config)
                        .uri(config.get(CatalogProperties.URI))
                        .withHeaders(RESTUtil.configHeaders(config))
                        .build(),
                    status::set),
            (_, _) -> files);
    rest.initialize(name, properties);
    return new CatalogConnection(
        files, rest.asCatalog(SessionCatalog.SessionContext.createEmpty()), rest, status);
  }

  /** The HTTP status of the last error since this was called, or zero. */
  int takeErrorStatus() {
    return status.getAndSet(0);
  }

  Catalog catalog() {
    return catalog;
  }

  /** Creates a namespace and those above it, as far as they are missing. */
  void createNamespace(Namespace namespace) {
    for (int depth = 1; depth <= namespace.length(); depth++) {
      try {
        ((SupportsNamespaces) catalog)
            .createNamespace(Namespace.of(Arrays.copyOf(namespace.levels(), depth)));
      } catch (AlreadyExistsException _) {
        // Another job may have been first.
      }
    }
  }

  /** A table as it is now. The result never changes, and does not need this connection. */
  Optional<Table> pin(TableIdentifier name) {
    try {
      if (!(catalog.loadTable(name) instanceof BaseTable table)) {
        return Optional.empty();
      }
      TableMetadata current = table.operations().current();
      return Optional.of(new BaseTable(new StaticTableOperations(current, files), table.name()));
    } catch (NoSuchTableException _) {
      return Optional.empty();
    }
  }

  @Override
  public void close() {
    try {
      client.close();
    } catch (IOException _) {
      // Whatever was done through the connection has had its answer.
    }
  }
}
