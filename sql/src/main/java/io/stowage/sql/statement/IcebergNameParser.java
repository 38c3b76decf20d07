package io.stowage.sql.statement;

import io.stowage.sql.lexer.IcebergTableReference;
import io.stowage.sql.lexer.SqlToken;
import io.stowage.sql.lexer.TokenCursor;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Recognizes the target of a CREATE TABLE or an INSERT that is in Iceberg, such as {@code
 * lake.sales.orders}, and wraps the statement accordingly.
 */
final class IcebergNameParser {
  private final TokenCursor tokens;
  private List<SqlToken> target = List.of();

  IcebergNameParser(TokenCursor tokens) {
    this.tokens = tokens;
  }

  /** Consumes the name at the cursor, if it is that of an Iceberg table. */
  Optional<String> target() {
    List<SqlToken> parts = new ArrayList<>(List.of(tokens.peek()));
    while (parts.getLast().isName() && tokens.peek(2 * parts.size() - 1).is(".")) {
      parts.add(tokens.peek(2 * parts.size()));
    }
    Optional<IcebergTableReference> table = IcebergTableReference.of(parts);
    if (table.isPresent()) {
      target = parts;
      do {
        var _ = tokens.name();
      } while (tokens.accept("."));
    }
    return table.map(IcebergTableReference::toString);
  }

  /** The statement as it is, unless its target was an Iceberg table. */
  SqlStatement wrap(SqlStatement statement) {
    Optional<IcebergTableReference> table = IcebergTableReference.of(target);
    if (table.isEmpty()) {
      return statement;
    }
    SqlToken at = target.getFirst();
    if (statement instanceof SqlStatement.CreateTableAs create) {
      if (create.ifExists() == SqlStatement.IfExists.REPLACE) {
        throw at.unsupported(
            "CREATE OR REPLACE of an Iceberg table", "create another, or append with INSERT");
      }
      if (!isBucketsOrNothing(create.layout())) {
        throw at.unsupported(
            "this layout for an Iceberg table", "use PARTITIONED BY BUCKET and SORTED BY");
      }
    }
    if (!(statement instanceof SqlStatement.Planned write)) {
      throw at.unsupported(
          "an Iceberg table without a query", "use CREATE TABLE ... AS SELECT ... LIMIT 0");
    }
    return new SqlStatement.WriteToIceberg(table.get(), write);
  }

  private static boolean isBucketsOrNothing(LayoutClauses layout) {
    return layout.subpartitionedBy().isEmpty()
        && layout.partitioning().stream()
            .allMatch(
                clause ->
                    clause instanceof LayoutClauses.Bucket
                        || clause instanceof LayoutClauses.Unpartitioned);
  }
}
