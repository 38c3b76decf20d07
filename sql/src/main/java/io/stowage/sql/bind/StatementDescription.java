package io.stowage.sql.bind;

import io.stowage.model.table.Field;
import io.stowage.sql.lexer.SqlToken;
import io.stowage.sql.pgtype.PgType;
import io.stowage.sql.pgtype.ResultColumn;
import java.util.List;
import java.util.Optional;

/**
 * The types of a prepared statement's parameters, and its result's columns if it returns rows.
 *
 * @param instants its quoted strings that are read as a TIMESTAMPTZ, in order
 */
public record StatementDescription(
    List<PgType> parameters, Optional<List<ResultColumn>> result, List<SqlToken> instants) {
  public static final StatementDescription NOTHING =
      new StatementDescription(List.of(), Optional.empty());

  public StatementDescription(List<PgType> parameters, Optional<List<ResultColumn>> result) {
    this(parameters, result, List.of());
  }

  /** Describes a statement without parameters that returns these fields. */
  public static StatementDescription ofResult(List<Field> fields) {
    return new StatementDescription(List.of(), Optional.of(ResultColumn.of(fields)));
  }
}
