package io.stowage.iceberg;

import com.google.common.base.Throwables;
import io.stowage.model.external.Location;
import java.io.Closeable;
import java.io.IOException;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.logging.Level;
import java.util.logging.Logger;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.hc.core5.http.HttpStatus;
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
import org.apache.iceberg.exceptions.CommitStateUnknownException;
import org.apache.iceberg.exceptions.NoSuchTableException;
import org.apache.iceberg.jdbc.JdbcCatalog;
import org.apache.iceberg.rest.RESTSessionCatalog;

/** A connection to the REST or JDBC catalog that a location's options name. */
final class CatalogConnection implements AutoCloseable {
  /** A database has answered with these classes of SQLSTATE, and so has changed nothing. */
  private static final Pattern REFUSING_STATES = Pattern.compile("(0A|2[2358]|42|53|55|P0)...");

  /**
   * SQLite gives no SQLSTATE. These are its PERM, READONLY, FULL, CANTOPEN, CONSTRAINT and AUTH.
   */
  private static final Set<Integer> REFUSING_SQLITE_CODES = Set.of(3, 8, 13, 14, 19, 23);

  /** A timeout, too many requests, and a request that a proxy has passed on and then given up. */
  private static final Set<Integer> PASSING_STATUSES = Set.of(408, 429, 499);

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
      JdbcCatalog jdbc = new JdbcCatalog(_ -> files, SingleSendingClients::jdbc, true);
      jdbc.initialize(name, properties);
      return new CatalogConnection(files, jdbc, jdbc, status);
    }
    // On, the REST catalog would get a report of each scan and commit, which gains Stowage nothing
    // and was not measured. It is off because each report is one more request. Turn it on only if a
    // catalog's operator needs them. journal/iceberg-catalogs.md describes these catalogs.
    properties.put("rest-metrics-reporting-enabled", "false");
    RESTSessionCatalog rest =
        new RESTSessionCatalog(
            config -> StatusRecordingClient.around(SingleSendingClients.rest(config), status::set),
            (_, _) -> files);
    rest.initialize(name, properties);
    return new CatalogConnection(
        files, rest.asCatalog(SessionCatalog.SessionContext.createEmpty()), rest, status);
  }

  /** The HTTP status of the last error since this was called, or zero. */
  int takeErrorStatus() {
    return status.getAndSet(0);
  }

  /** Whether the last error says that the server has no such operation, for anybody. */
  boolean lacksOperation() {
    return status.get() == HttpStatus.SC_NOT_ACCEPTABLE
        || status.get() == HttpStatus.SC_NOT_IMPLEMENTED;
  }

  /** Whether the change that has just failed was not carried out, and will not be. */
  boolean hasRefused(RuntimeException failure) {
    int last = takeErrorStatus();
    if (failure instanceof CommitStateUnknownException) {
      return false;
    }
    // The library sends nothing to a catalog that has said that it lacks an endpoint.
    return failure instanceof UnsupportedOperationException
        || (last / 100 == 4 && !PASSING_STATUSES.contains(last))
        || last == HttpStatus.SC_NOT_IMPLEMENTED
        || last == HttpStatus.SC_MOVED_PERMANENTLY
        || last == HttpStatus.SC_MOVED_TEMPORARILY
        || Throwables.getCausalChain(failure).stream()
            .anyMatch(cause -> cause instanceof SQLException sql && isRefusal(sql));
  }

  private static boolean isRefusal(SQLException error) {
    return error.getSQLState() == null
        ? REFUSING_SQLITE_CODES.contains(error.getErrorCode())
        : REFUSING_STATES.matcher(error.getSQLState()).matches();
  }

  /** The tables of a namespace and of all below it. */
  Stream<TableIdentifier> tablesUnder(Namespace namespace) {
    return Stream.concat(
        namespace.isEmpty() ? Stream.empty() : catalog.listTables(namespace).stream(),
        ((SupportsNamespaces) catalog)
            .listNamespaces(namespace).stream()
                .filter(child -> child.length() > namespace.length())
                .flatMap(this::tablesUnder));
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
      // A REST catalog may have them loaded only when they are asked for.
      var _ = current.snapshots();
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
