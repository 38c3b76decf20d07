package io.stowage.model.schema;

import io.stowage.model.table.View;
import java.util.List;
import java.util.Optional;

/**
 * A statement that the catalog executes atomically without workers, because it reads and writes no
 * rows. Objects are named as in {@link ObjectNames}.
 */
public sealed interface SchemaCommand {
  /** Without an owner, the schema belongs to the user who creates it. */
  record CreateSchema(String name, boolean ifNotExists, Optional<String> owner)
      implements SchemaCommand {}

  /** The catalog gives the view its version. */
  record CreateView(View view, boolean orReplace) implements SchemaCommand {}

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

  /** The objects that the command names. */
  default List<String> objects() {
    return switch (this) {
      case CreateSchema create -> List.of(create.name());
      case CreateView create -> List.of(create.view().name());
      case DropObjects drop -> drop.names();
      case RenameObject rename -> List.of(rename.name(), rename.newName());
      case SetComment comment -> List.of(comment.name());
      case CommitTransaction _ -> List.of();
    };
  }
}
