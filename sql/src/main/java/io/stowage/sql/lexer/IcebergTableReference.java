package io.stowage.sql.lexer;

import io.stowage.model.schema.ObjectNames;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;

/**
 * A name such as {@code lake.sales.orders}, of three or more parts, whose first is a location and
 * not our database.
 *
 * @param path the other parts, with dots between them
 */
public record IcebergTableReference(String location, String path) {

  public static Optional<IcebergTableReference> of(List<SqlToken> parts) {
    if (parts.size() < 3 || parts.getFirst().value().equals(ObjectNames.DATABASE)) {
      return Optional.empty();
    }
    return Optional.of(
        new IcebergTableReference(
            parts.getFirst().value(),
            parts.stream().skip(1).map(SqlToken::value).collect(Collectors.joining("."))));
  }

  @Override
  public String toString() {
    return location + "." + path;
  }
}
