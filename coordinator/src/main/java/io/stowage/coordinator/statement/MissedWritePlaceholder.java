package io.stowage.coordinator.statement;

import io.stowage.catalog.reply.ReadTablesReply;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.schema.ObjectNames;
import io.stowage.model.table.Field;
import io.stowage.model.table.SqlIdentifiers;
import io.stowage.model.table.Table;
import io.stowage.model.table.TableLookup;
import io.stowage.model.table.View;
import io.stowage.sql.statement.SqlStatement;
import io.stowage.sql.statement.StatementParser;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Stands in for a temporary table or view that a repeated transaction could not write. When
 *
 * <pre>
 * BEGIN; INSERT INTO stage TABLE source; DROP TABLE source; COMMIT
 * </pre>
 *
 * is sent again under its key, {@code source} is gone. Keeping {@code stage} would give wrong
 * answers, and dropping it would let its name, and those of its views, mean published tables.
 *
 * <p>To the catalog a placeholder is an ordinary object, so it is renamed, dropped, replaced and
 * rolled back like one. Any other use is an error. A table is known for one by its only column, and
 * a view by its query.
 */
public final class MissedWritePlaceholder {
  private static final String MARK = "missed a write in a repeated transaction";
  private static final String QUERY = "SELECT '" + MARK + "'";

  private MissedWritePlaceholder() {}

  /** The statement that puts a placeholder under this temporary name. */
  public static SqlStatement creation(String name, boolean isView) {
    String quoted = SqlIdentifiers.quoteTable(name);
    return StatementParser.parseOne(
        isView
            ? "CREATE OR REPLACE VIEW %s AS %s".formatted(quoted, QUERY)
            : "CREATE OR REPLACE TABLE %s (\"%s\" BOOLEAN)".formatted(quoted, MARK));
  }

  /** The view, if this creates a placeholder. It has the old columns, as any replacement must. */
  public static Optional<View> viewOf(SqlStatement.CreateView create, TableLookup tables) {
    if (!ObjectNames.isTemporary(create.view()) || !create.query().text().equals(QUERY)) {
      return Optional.empty();
    }
    List<Field> fields = tables.findView(create.view()).map(View::fields).orElse(List.of());
    return Optional.of(new View(create.view(), QUERY, "UTC", fields, List.of(), 0));
  }

  /** Throws if the statement uses a placeholder among the objects that were read for it. */
  static void rejectUse(SqlStatement statement, ReadTablesReply read) {
    Optional<String> used =
        Stream.concat(
                read.tables().stream().filter(MissedWritePlaceholder::isMarked).map(Table::name),
                read.views().stream().filter(view -> view.query().equals(QUERY)).map(View::name))
            .filter(ObjectNames::isTemporary)
            .filter(name -> !needsOnlyName(statement, name, read.views()))
            .findFirst();
    if (used.isPresent()) {
      throw new StowageException(
          SqlState.UNDEFINED_TABLE,
          "\"%s\" could not be written when its transaction was sent again, and cannot be used; drop it and create it again"
              .formatted(used.get()));
    }
  }

  private static boolean isMarked(Table table) {
    return table.fields().size() == 1 && table.fields().getFirst().name().equals(MARK);
  }

  private static boolean needsOnlyName(SqlStatement statement, String name, List<View> views) {
    boolean createsOrDrops =
        statement instanceof SqlStatement.DropTable
            || statement instanceof SqlStatement.CreateView
            || TableChangeBuilder.ifExists(statement).isPresent();
    return createsOrDrops
        && !statement.reads().contains(name)
        && views.stream().noneMatch(view -> view.reads(name));
  }
}
