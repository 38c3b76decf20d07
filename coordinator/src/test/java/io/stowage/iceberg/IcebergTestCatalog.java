package io.stowage.iceberg;

import io.stowage.model.external.Location;
import jakarta.servlet.ServletException;
import jakarta.servlet.http.HttpServletRequest;
import jakarta.servlet.http.HttpServletResponse;
import jakarta.servlet.http.HttpServletResponseWrapper;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.StreamSupport;
import org.apache.iceberg.AppendFiles;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.FileMetadata;
import org.apache.iceberg.RowDelta;
import org.apache.iceberg.Schema;
import org.apache.iceberg.Table;
import org.apache.iceberg.catalog.Namespace;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.exceptions.NoSuchNamespaceException;
import org.apache.iceberg.rest.RESTCatalogAdapter;
import org.apache.iceberg.rest.RESTCatalogServlet;
import org.eclipse.jetty.ee10.servlet.ServletContextHandler;
import org.eclipse.jetty.server.Server;

/**
 * An Iceberg catalog in SQLite, which Iceberg's own REST server serves too. Tests use it to change
 * metadata in ways that SQL cannot.
 */
public final class IcebergTestCatalog implements AutoCloseable {
  public static final String TOKEN = "a-secret-token";

  /**
   * Stands around the handling of each POST that commits to a table or registers one, and may fail
   * it.
   */
  public interface CommitInterceptor {
    CommitInterceptor NONE = Runnable::run;

    void around(Runnable commit);
  }

  public volatile CommitInterceptor interceptor = CommitInterceptor.NONE;

  /** Whether every request is refused, with a status that the client does not retry for seconds. */
  public volatile boolean down;

  /** Runs before each request for a table's metadata is answered. */
  public volatile Runnable beforeLoad = () -> {};

  public volatile int statusOfFailedCommit = 500;

  /** So many requests for a table get the 404 of a gateway that has lost its route. */
  public final AtomicInteger unroutedLoads = new AtomicInteger();

  /** Unless it is zero, no table can be registered. */
  public volatile int statusOfRegistration;

  /** If it is not empty, the JSON of the configuration that clients get. */
  public volatile String configuration = "";

  private final String jdbcUri;
  private final CatalogConnection connection;
  private final Server server =
      new Server(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));

  /** The catalog has the name of the location, whose options say how to reach its files. */
  public IcebergTestCatalog(Path folder, Location warehouse) throws Exception {
    jdbcUri = "jdbc:sqlite:" + folder.resolve(warehouse.name() + ".db") + "?busy_timeout=60000";
    Map<String, String> options = new HashMap<>(warehouse.options());
    options.putAll(Map.of(Location.CATALOG, "jdbc", Location.CATALOG_URI, jdbcUri));
    connection = CatalogConnection.open(new Location(warehouse.name(), warehouse.url(), options));
    ServletContextHandler context = new ServletContextHandler();
    context.addServlet(new GuardedServlet(), "/*");
    server.setHandler(context);
    server.start();
  }

  public String jdbcUri() {
    return jdbcUri;
  }

  public String restUri() {
    return "http://127.0.0.1:" + server.getURI().getPort();
  }

  public Table table(String name) {
    return connection.catalog().loadTable(TableIdentifier.parse(name));
  }

  public List<String> tablesIn(String namespace) {
    try {
      return connection.catalog().listTables(Namespace.of(namespace)).stream()
          .map(TableIdentifier::name)
          .toList();
    } catch (NoSuchNamespaceException _) {
      return List.of();
    }
  }

  public void rename(String name, String to) {
    connection.catalog().renameTable(TableIdentifier.parse(name), TableIdentifier.parse(to));
  }

  /** The copy has the table's id, and stays as it is when the table changes. */
  public void registerCopy(String name, String copy) {
    String metadata = ((BaseTable) table(name)).operations().current().metadataFileLocation();
    connection.catalog().registerTable(TableIdentifier.parse(copy), metadata);
  }

  /** Hides the rows of all present tables, as an open transaction would, or shows them again. */
  public void setVisible(boolean visible) {
    try (var database = DriverManager.getConnection(jdbcUri);
        var statement = database.createStatement()) {
      statement.executeUpdate(
          "UPDATE iceberg_tables SET catalog_name = "
              + (visible ? "ltrim(catalog_name, '-')" : "'-' || catalog_name"));
    } catch (SQLException e) {
      throw new AssertionError(e);
    }
  }

  /** As Spark's REPLACE TABLE, which keeps the table's id. */
  public void replace(String name, Schema schema) {
    connection
        .catalog()
        .buildTable(TableIdentifier.parse(name), schema)
        .replaceTransaction()
        .commitTransaction();
  }

  public void drop(String name) {
    connection.catalog().dropTable(TableIdentifier.parse(name), false);
  }

  /** The current data files, by their partitions. */
  public List<DataFile> files(String name) {
    try (var tasks = table(name).newScan().planFiles()) {
      return StreamSupport.stream(tasks.spliterator(), false)
          .map(task -> task.file().copy())
          .sorted(Comparator.comparing(file -> file.partition().toString()))
          .toList();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Adds another table's files as data files, with whatever claims the test makes for them. */
  public void borrowFiles(String name, String from, Consumer<DataFiles.Builder> claims) {
    Table table = table(name);
    AppendFiles append = table.newAppend();
    for (DataFile file : files(from)) {
      DataFiles.Builder builder =
          DataFiles.builder(table.spec())
              .withPath(file.location())
              .withFileSizeInBytes(file.fileSizeInBytes())
              .withRecordCount(file.recordCount());
      claims.accept(builder);
      append.appendFile(builder.build());
    }
    append.commit();
  }

  /** Adds another table's files as equality deletes, which Spark's SQL never writes. */
  public void deleteByKeysOf(String name, String keys, int... fieldIds) {
    Table table = table(name);
    RowDelta delta = table.newRowDelta();
    for (DataFile file : files(keys)) {
      delta.addDeletes(
          FileMetadata.deleteFileBuilder(table.spec())
              .ofEqualityDeletes(fieldIds)
              .withPath(file.location())
              .withPartition(file.partition())
              .withFileSizeInBytes(file.fileSizeInBytes())
              .withRecordCount(file.recordCount())
              .build());
    }
    delta.commit();
  }

  @Override
  public void close() {
    try (connection) {
      server.stop();
    } catch (Exception e) {
      throw new IllegalStateException(e);
    }
  }

  private final class GuardedServlet extends RESTCatalogServlet {
    GuardedServlet() {
      super(new RESTCatalogAdapter(connection.catalog()));
    }

    @Override
    protected void service(HttpServletRequest request, HttpServletResponse response)
        throws ServletException, IOException {
      if (down || !("Bearer " + TOKEN).equals(request.getHeader("Authorization"))) {
        response.setStatus(down ? 403 : 401);
      } else if (!configuration.isEmpty() && request.getRequestURI().endsWith("/config")) {
        response.getWriter().write(configuration);
      } else {
        if (request.getMethod().equals("GET") && request.getRequestURI().contains("/tables/")) {
          beforeLoad.run();
          if (unroutedLoads.getAndUpdate(left -> Math.max(0, left - 1)) > 0) {
            response.setStatus(404);
            response.getWriter().write(unroutedLoads.get() % 2 == 0 ? "" : "404 page not found");
            return;
          }
        }
        super.service(request, response);
      }
    }

    @Override
    protected void doPost(HttpServletRequest request, HttpServletResponse response)
        throws IOException {
      boolean registers = request.getRequestURI().endsWith("/register");
      if (registers && statusOfRegistration != 0) {
        response.setStatus(statusOfRegistration);
        return;
      }
      boolean commits = registers || request.getRequestURI().contains("/tables/");
      StringWriter answer = new StringWriter();
      HttpServletResponse heldBack =
          new HttpServletResponseWrapper(response) {
            @Override
            public PrintWriter getWriter() {
              return new PrintWriter(answer);
            }
          };
      try {
        (commits ? interceptor : CommitInterceptor.NONE).around(() -> post(request, heldBack));
        response.getOutputStream().write(answer.toString().getBytes(StandardCharsets.UTF_8));
      } catch (IllegalStateException _) {
        response.reset();
        response.setStatus(statusOfFailedCommit);
        response.setHeader("Retry-After", "1");
        response.setHeader("Location", request.getRequestURI());
      }
    }

    private void post(HttpServletRequest request, HttpServletResponse response) {
      try {

        super.doPost(request, response);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }
}
