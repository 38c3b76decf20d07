package io.stowage.cli.night;

import io.stowage.model.schema.SchemaCommand;
import io.stowage.model.schema.WriteExtent;
import io.stowage.sql.statement.SqlStatement;
import io.stowage.sql.statement.StatementExtents;

/** What a statement does to one of the objects that it changes, as a reader of its rows sees it. */
enum ObjectChange {
  /** A grant, a comment, an index or a layout. */
  DESCRIBES,
  /** IF NOT EXISTS. */
  DECLARES,
  /** Its columns or constraints. */
  ALTERS,
  /** The name means a new table without rows. */
  CREATES_EMPTY,
  /** The name means a new object, with all that a query or another object gives it. */
  MAKES,
  EMPTIES,
  /** The name means nothing afterwards. */
  REMOVES,
  APPENDS,
  /** It may add rows, and change or remove others. */
  MERGES,
  EDITS;

  static ObjectChange of(SqlStatement explained, String object) {
    SqlStatement statement = StatementEffect.withoutExplain(explained);
    return switch (statement) {
      case SqlStatement.WriteToIceberg iceberg -> of(iceberg.write(), object);
      case SqlStatement.ChangeSchema(String _, SchemaCommand.RenameObject rename) ->
          rename.name().equals(object) ? REMOVES : MAKES;
      case SqlStatement.Several several -> of(several.parts().getFirst(), object);
      default ->
          switch (StatementEffect.of(statement)) {
            case MAY_CREATE -> DECLARES;
            case CREATES, REPLACES ->
                statement instanceof SqlStatement.CreateTable ? CREATES_EMPTY : MAKES;
            case KEEPS, EDITS, REMOVES -> ofExisting(statement);
          };
    };
  }

  private static ObjectChange ofExisting(SqlStatement statement) {
    WriteExtent extent = StatementExtents.of(statement);
    if (StatementEffect.drops(statement)) {
      return REMOVES;
    }
    if (extent == WriteExtent.ALL_ROWS || RowlessForms.deletesAll(statement)) {
      return EMPTIES;
    }
    if (extent == WriteExtent.NONE) {
      return DESCRIBES;
    }
    if (statement instanceof SqlStatement.AlterColumns) {
      return ALTERS;
    }
    return extent == WriteExtent.APPEND
        ? APPENDS
        : StatementEffect.addsRows(statement) ? MERGES : EDITS;
  }

  /** Whether none of the rows that the name had is left. */
  boolean startsAfresh() {
    return this == CREATES_EMPTY || this == MAKES || leavesNothing();
  }

  boolean leavesNothing() {
    return this == EMPTIES || this == REMOVES;
  }

  boolean addsRows() {
    return this == APPENDS || this == MERGES;
  }

  /** Whether a query of an object that exists gets the same answer afterwards. */
  boolean isUnseen() {
    return this == DESCRIBES || this == DECLARES;
  }
}
