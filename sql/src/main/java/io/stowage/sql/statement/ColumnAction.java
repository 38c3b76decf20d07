package io.stowage.sql.statement;

import io.stowage.model.table.TableConstraint;
import io.stowage.model.type.DataType;
import io.stowage.sql.lexer.SqlToken;
import io.stowage.sql.parser.ParsedExpression;
import io.stowage.sql.syntax.ExpressionSyntax;
import java.util.List;
import java.util.Optional;

/** One action of ALTER TABLE on a column or a constraint. */
public sealed interface ColumnAction {
  /** The name of the column or constraint as it was written, or the start of a new constraint. */
  SqlToken column();

  /** ADD COLUMN. */
  record AddColumn(
      SqlToken column,
      ColumnDefinition definition,
      List<ColumnAction> constraints,
      boolean ifNotExists)
      implements ColumnAction {}

  /** DROP COLUMN. */
  record DropColumn(SqlToken column, boolean ifExists, boolean cascade) implements ColumnAction {}

  /** RENAME COLUMN. */
  record RenameColumn(SqlToken column, SqlToken newName) implements ColumnAction {}

  /** ALTER COLUMN ... SET DEFAULT, or DROP DEFAULT if there is no value. */
  record SetDefault(SqlToken column, Optional<ColumnDefault> value) implements ColumnAction {}

  /** ALTER COLUMN ... TYPE. Without a USING, each value is converted as in an assignment. */
  record SetType(SqlToken column, DataType type, Optional<ExpressionSyntax> using)
      implements ColumnAction {}

  /** ALTER COLUMN ... DROP NOT NULL. */
  record DropNotNull(SqlToken column) implements ColumnAction {}

  /** ALTER COLUMN ... SET NOT NULL. */
  record SetNotNull(SqlToken column) implements ColumnAction {}

  /** ALTER COLUMN ... SET STATISTICS and the like, which only tune PostgreSQL. */
  record TuneColumn(SqlToken column) implements ColumnAction {}

  /**
   * A constraint of CREATE TABLE or ADD, or a unique index, with the parts of a {@link
   * TableConstraint}.
   */
  record AddConstraint(
      SqlToken column,
      Optional<SqlToken> name,
      TableConstraint.Kind kind,
      List<ParsedExpression> keys,
      Optional<ParsedExpression> condition,
      boolean nullsEqual,
      String references,
      List<SqlToken> included,
      TableConstraint.IndexForm form,
      boolean ifNotExists)
      implements ColumnAction {}

  /** ADD PRIMARY KEY or UNIQUE ... USING INDEX, which makes a constraint of that index. */
  record AdoptIndex(SqlToken column, Optional<SqlToken> name, TableConstraint.Kind kind)
      implements ColumnAction {}

  /** DROP CONSTRAINT. */
  record DropConstraint(SqlToken column, boolean ifExists) implements ColumnAction {}

  /** RENAME CONSTRAINT. */
  record RenameConstraint(SqlToken column, SqlToken newName) implements ColumnAction {}

  /** ALTER INDEX ... RENAME, or DROP INDEX if there is no new name. */
  record ChangeIndex(SqlToken column, Optional<SqlToken> newName) implements ColumnAction {}
}
