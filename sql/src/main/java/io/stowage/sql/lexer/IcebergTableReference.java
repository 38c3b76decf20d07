package io.stowage.sql.lexer;

import io.stowage.model.external.ExternalTableName;
import io.stowage.model.schema.ObjectNames;
import java.util.ArrayList;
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

  /**
   * The tables that a statement may name, also in calls of {@code read_iceberg}. It is not parsed,
   * so a column's name of three parts is among them too.
   */
  public static List<IcebergTableReference> allIn(String statement) {
    return allIn(TokenCursor.of(statement));
  }

  public static List<IcebergTableReference> allIn(TokenCursor tokens) {
    List<IcebergTableReference> tables = new ArrayList<>();
    while (!tokens.atEnd()) {
      if (tokens.accept(ExternalTableName.READ_ICEBERG, "(")) {
        tables.add(new IcebergTableReference(tokens.peek().value(), tokens.peek(2).value()));
      } else {
        List<SqlToken> parts = new ArrayList<>();
        do {
          parts.add(tokens.take());
        } while (tokens.peek(1).isName() && tokens.accept("."));
        of(parts).ifPresent(tables::add);
      }
    }
    return tables;
  }

  @Override
  public String toString() {
    return location + "." + path;
  }
}
