package io.stowage.sql.statement;

import io.stowage.model.type.DataType;
import io.stowage.sql.lexer.SqlToken;
import io.stowage.sql.syntax.ExpressionSyntax;
import java.util.Optional;

/** One action of ALTER TABLE on a column. */
public sealed interface ColumnAction {
  /** The column's name, as it was written. */
  SqlToken column();

  /** ADD COLUMN. */
  record AddColumn(SqlToken column, ColumnDefinition definition, boolean ifNotExists)
      implements ColumnAction {}

  /** DROP COLUMN. */
  record DropColumn(SqlToken column, boolean ifExists, boolean cascade) implements ColumnAction {}

  /** RENAME COLUMN. */
  record RenameColumn(SqlToken column, SqlToken newName) implements ColumnAction {}

  /** ALTER COLUMN ... SET DEFAULT, or DROP DEFAULT if there is no value. */
  record SetDefault(SqlToken column, Optional<UntypedConstant> value) implements ColumnAction {}

  /** ALTER COLUMN ... TYPE. Without a USING, each value is converted as in an assignment. */
  record SetType(SqlToken column, DataType type, Optional<ExpressionSyntax> using)
      implements ColumnAction {}

  /** ALTER COLUMN ... DROP NOT NULL. */
  record DropNotNull(SqlToken column) implements ColumnAction {}
}
