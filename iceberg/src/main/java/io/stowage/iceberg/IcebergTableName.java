package io.stowage.iceberg;

import com.google.common.base.Throwables;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.external.Location;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.apache.iceberg.Table;
import org.apache.iceberg.catalog.TableIdentifier;

/**
 * A table in the Iceberg catalog of a location.
 *
 * @param path its namespaces and its own name, with dots between them
 */
public record IcebergTableName(Location location, String path) {
  private static final List<String> SECRET_OPTIONS =
      List.of(
          Location.CATALOG_URI,
          Location.CATALOG_PASSWORD,
          Location.CATALOG_TOKEN,
          Location.CATALOG_CREDENTIAL,
          Location.CATALOG_OAUTH2_URI,
          Location.CATALOG_USER);

  public IcebergTableName {
    if (location.option(Location.CATALOG).isEmpty()) {
      throw new StowageException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "%s has no Iceberg catalog; a superuser can give it the options catalog and catalog_uri"
              .formatted(location));
    }
    // A catalog makes a new table's folder from these names.
    if (!path.matches("[^./\\p{Cntrl}]+(\\.[^./\\p{Cntrl}]+)++")) {
      throw new StowageException(
          SqlState.INVALID_PARAMETER_VALUE,
          "the name of an Iceberg table has the form namespace.table, unlike \"%s\""
              .formatted(path));
    }
  }

  TableIdentifier identifier() {
    return TableIdentifier.parse(path);
  }

  /** The table as it is now, if it exists. */
  Optional<Table> pin() {
    return translatingErrors(
        () -> {
          try (CatalogConnection connection = CatalogConnection.open(location)) {
            return connection.pin(identifier());
          }
        });
  }

  /** The id of the table that has this name now. */
  public Optional<String> findId() {
    return pin().map(IcebergCommit::idOf);
  }

  Table pinExisting() {
    return pin().orElseThrow(() -> error(SqlState.UNDEFINED_TABLE, "does not exist"));
  }

  public StowageException alreadyExists() {
    return error(SqlState.DUPLICATE_TABLE, "already exists; append to it with INSERT");
  }

  public StowageException error(SqlState state, String problem) {
    return new StowageException(state, "Iceberg table \"%s\" %s".formatted(this, problem));
  }

  <T> T translatingErrors(Supplier<T> calls) {
    try {
      return calls.get();
    } catch (RuntimeException e) {
      throw translate(e);
    }
  }

  /** Drops the exception of Iceberg's library, since it may quote the catalog's credentials. */
  StowageException translate(RuntimeException failure) {
    List<Throwable> causes = Throwables.getCausalChain(failure);
    for (Throwable cause : causes) {
      if (cause instanceof StowageException ours) {
        return ours;
      }
    }
    String reason =
        causes.stream()
            .map(cause -> Objects.requireNonNullElse(cause.getMessage(), cause.toString()))
            .distinct()
            .collect(Collectors.joining(": "));
    for (String option : SECRET_OPTIONS) {
      reason =
          reason.replace(
              location.option(option).filter(value -> !value.isEmpty()).orElse("\0"),
              "<" + option + ">");
    }
    return error(
        Thread.currentThread().isInterrupted() ? SqlState.QUERY_CANCELED : SqlState.IO_ERROR,
        "cannot be accessed: " + reason);
  }

  @Override
  public String toString() {
    return location.name() + "." + path;
  }
}
