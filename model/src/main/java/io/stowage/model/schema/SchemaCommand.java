package io.stowage.model.schema;

import io.stowage.model.table.View;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;

/**
 * A statement that the catalog executes atomically without workers, because it reads and writes no
 * rows. Objects are named as in {@link ObjectNames}.
 */
public sealed interface SchemaCommand {
  /** Without an owner, the schema belongs to the user who creates it. */
  record CreateSchema(String name, boolean ifNotExists, Optional<String> owner)
      implements SchemaCommand {}

  /**
   * The catalog gives the view its version.
   *
   * @param mayChangeColumns only in older logs, for a night's rerun. The views over it then fare as
   *     over a replaced table.
   */
  record CreateView(View view, boolean orReplace, boolean mayChangeColumns)
      implements SchemaCommand {
    public CreateView(View view, boolean orReplace) {
      this(view, orReplace, false);
    }
  }

  /** {@code cascade} also drops a schema's contents, and the views that read what is dropped. */
  record DropObjects(ObjectKind kind, List<String> names, boolean ifExists, boolean cascade)
      implements SchemaCommand {}

  /** As in PostgreSQL, the kind TABLE renames a view too. The new name may be in another schema. */
  record RenameObject(ObjectKind kind, String name, String newName, boolean ifExists)
      implements SchemaCommand {}

  /** Without a text, removes the comment. A column may be a table's or a view's. */
  record SetComment(ObjectKind kind, String name, Optional<String> column, Optional<String> text)
      implements SchemaCommand {}

  /** Publishes all that the session's transaction has written, or nothing. */
  record CommitTransaction() implements SchemaCommand {}

  /** The commands that use or change the history of tables. */
  sealed interface OnHistory extends SchemaCommand {}

  /** Makes a table that shares the files of a source, which may be a {@link PastTableName}. */
  record CloneTable(String name, String source, boolean orReplace, boolean ifNotExists)
      implements OnHistory {}

  /** Gives a table the definition and rows of a {@link PastTableName}, as a new version. */
  record RestoreTable(String name, String source, boolean ifExists) implements OnHistory {}

  /** Brings back the table that was last dropped under this name. */
  record UndropTable(String name) implements OnHistory {}

  /** Without a time, the table has the default retention again. */
  record SetRetention(String name, OptionalLong millis, boolean ifExists) implements OnHistory {}

  /** Drops tables with their history. A free name means the tables that were dropped under it. */
  record PurgeTables(List<String> names, boolean ifExists, boolean cascade) implements OnHistory {
    public DropObjects asDrop() {
      return new DropObjects(ObjectKind.TABLE, names, ifExists, cascade);
    }
  }

  /** Ends the history of the tables that were dropped under a name, whatever has that now. */
  record PurgeDropped(String name) implements OnHistory {}

  /** The table whose rows the command passes on. */
  default Optional<String> reads() {
    return switch (this) {
      case CloneTable clone -> Optional.of(clone.source());
      case RestoreTable restore -> Optional.of(restore.source());
      default -> Optional.empty();
    };
  }

  /** The objects that the command names. */
  default List<String> objects() {
    return switch (this) {
      case CreateSchema create -> List.of(create.name());
      case CreateView create -> List.of(create.view().name());
      case DropObjects drop -> drop.names();
      case RenameObject rename -> List.of(rename.name(), rename.newName());
      case SetComment comment -> List.of(comment.name());
      case CommitTransaction _ -> List.of();
      case CloneTable clone -> List.of(clone.name());
      case RestoreTable restore -> List.of(restore.name());
      case UndropTable undrop -> List.of(undrop.name());
      case SetRetention retention -> List.of(retention.name());
      case PurgeDropped purge -> List.of(purge.name());
      case PurgeTables purge -> purge.names();
    };
  }
}
