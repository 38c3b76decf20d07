package io.stowage.catalog.schema;

import io.stowage.catalog.access.CatalogUser;
import io.stowage.catalog.reply.SchemaObject;
import io.stowage.model.access.UserIdentity;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.schema.ObjectKind;
import io.stowage.model.schema.ObjectNames;
import io.stowage.model.schema.SchemaCommand;
import io.stowage.model.table.Field;
import io.stowage.model.table.View;
import io.stowage.model.table.WorkerId;
import java.util.List;
import java.util.Optional;
import java.util.function.ObjLongConsumer;
import java.util.function.UnaryOperator;

/**
 * Executes schema commands with one user's rights. Every check comes before the first change, so a
 * command that fails changes nothing.
 */
public final class SchemaCommandExecutor {
  private final Namespace names;
  private final CatalogObjects objects;
  private final NamespaceEditor editor;
  private final CatalogUser actor;
  private final ObjLongConsumer<String> quota;

  /** {@code quota} throws unless the user with a name may own so many more bytes. */
  public SchemaCommandExecutor(Namespace names, UserIdentity user, ObjLongConsumer<String> quota) {
    this.quota = quota;
    this.names = names;
    this.objects = names.objects();
    this.editor = new NamespaceEditor(names, user);
    this.actor = objects.accessControl().requireUser(user);
  }

  /**
   * The different holders of the existing files that a command would publish as its output. None if
   * it would fail, which {@link #execute} then reports.
   */
  public static List<List<WorkerId>> holdersOfSource(
      Namespace names, UserIdentity user, SchemaCommand command) {
    try {
      return names.objects().hasSafeClones()
          ? new HistoryCommandExecutor(new NamespaceEditor(names, user), (_, _) -> {})
              .holdersOfSource(command)
          : List.of();
    } catch (StowageException _) {
      return List.of();
    }
  }

  public void execute(SchemaCommand command) {
    names.requireOpenTransaction();
    switch (command) {
      case SchemaCommand.CreateSchema create -> createSchema(create);
      case SchemaCommand.CreateView create ->
          createView(create.view(), create.orReplace(), create.mayChangeColumns());
      case SchemaCommand.DropObjects drop -> drop(drop);
      case SchemaCommand.RenameObject rename -> rename(rename);
      case SchemaCommand.SetComment comment -> comment(comment);
      case SchemaCommand.OnHistory past -> new HistoryCommandExecutor(editor, quota).execute(past);
      case SchemaCommand.CommitTransaction _ -> {
        new HistoryCommandExecutor(editor, quota).requireCommittable();
        new TransactionCommitter(names).commit(editor);
      }
    }
  }

  /**
   * A script may follow CREATE USER with a CREATE SCHEMA for the one that the user has just got.
   */
  private void createSchema(SchemaCommand.CreateSchema create) {
    String name = create.name();
    boolean isPublic = ObjectNames.schemaOf(name).equals(ObjectNames.PUBLIC_SCHEMA);
    String owner = create.owner().orElse(actor.name());
    var userSchemas = new UserSchemas(names);
    if (isPublic || names.kindOf(name).isPresent()) {
      if (create.ifNotExists() || userSchemas.isGivenTo(name, owner)) {
        return;
      }
      throw new StowageException(
          SqlState.DUPLICATE_SCHEMA, ObjectKind.SCHEMA.describe(name) + " already exists");
    }
    objects.accessControl().requireRightToName(actor.principal(), name);

    if (!objects.accessControl().roles().isMember(actor, owner)) {
      throw new StowageException(
          SqlState.INSUFFICIENT_PRIVILEGE,
          "permission denied: only superusers may create a schema for a role of which they are not members");
    }
    if (objects.accessControl().find(owner).isEmpty()) {
      throw new StowageException(
          SqlState.UNDEFINED_OBJECT, "user \"%s\" does not exist".formatted(owner));
    }
    names.memory().requireRoomFor(owner, ObjectDefinition.empty(name));
    names.createSchema(name, owner);
    userSchemas.noteCreated(name, owner);
  }

  private void createView(View view, boolean orReplace, boolean mayChangeColumns) {
    String name = view.name();
    boolean replaces = orReplace && names.kindOf(name).isPresent();
    if (view.isFunction() && names.kindOf(name).isPresent()) {
      requireReplaceable(view, orReplace);
    } else if (replaces) {
      editor.requireOwned(name, ObjectKind.VIEW);
      if (!mayChangeColumns) {
        requireSameFirstColumns(names.view(name).orElseThrow(), view);
      }
      editor.requireNoCycle(view);
    } else {
      editor.requireFreeName(name);
    }
    for (View.Input input : view.inputs()) {
      String relation = input.relation();
      if (names.kindOf(relation).isEmpty() && !ObjectNames.isProvidedBySystem(relation)) {
        throw ObjectKind.TABLE.missing(relation);
      }
    }
    var inputIds = new ViewResolver(names).idsOf(view);
    names
        .memory()
        .requireRoomFor(
            actor.name(), objects.definitions().of(names.keyOf(name)).withView(view, inputIds));
    String key = names.keyForStoring(name);
    objects.putView(key, view, inputIds);
    if (!replaces) {
      objects.accessControl().editor().giveToCreator(key, actor.name());
      editor.noteNamed(name);
    }
  }

  private void requireReplaceable(View function, boolean orReplace) {
    String name = function.name();
    editor.requireKind(name, ObjectKind.FUNCTION);
    if (!names.view(name).orElseThrow().fields().equals(function.fields())) {
      throw new StowageException(
          SqlState.INVALID_FUNCTION_DEFINITION,
          "function %s exists with other parameters or results, and a name has only one function; drop it, or choose another name"
              .formatted(name));
    }
    if (!orReplace) {
      throw new StowageException(
          SqlState.DUPLICATE_FUNCTION, "function %s already exists".formatted(name));
    }
    editor.requireOwned(name, ObjectKind.FUNCTION);
    Optional<String> claimant =
        objects
            .accessControl()
            .claims()
            .claimantAgainst(actor.name(), names.keyOf(name))
            .filter(owner -> objects.hasDatedGrants() && !owner.equals(ObjectNames.schemaOf(name)));
    if (claimant.isPresent()) {
      throw new StowageException(
          SqlState.INSUFFICIENT_PRIVILEGE,
          "function %s belongs to \"%s\", who took that name first and could change it again; drop it, or choose another name"
              .formatted(name, claimant.get()));
    }
  }

  /** Other views may read the old columns, so they must stay. */
  private static void requireSameFirstColumns(View old, View next) {
    for (int i = 0; i < old.fields().size(); i++) {
      Field field = old.fields().get(i);
      if (i == next.fields().size() || !next.fields().get(i).equals(field)) {
        throw new StowageException(
            SqlState.INVALID_TABLE_DEFINITION,
            "CREATE OR REPLACE VIEW can only add columns, and \"%s\" must remain column %d, of type %s; drop the view first"
                .formatted(field.name(), i + 1, field.type()));
      }
    }
  }

  private void drop(SchemaCommand.DropObjects drop) {
    List<String> named =
        drop.names().stream()
            .filter(name -> !drop.ifExists() || names.kindOf(name).isPresent())
            .toList();
    named.forEach(name -> editor.requireOwned(name, drop.kind()));
    editor.dropAll(named, drop.cascade());
  }

  private void rename(SchemaCommand.RenameObject rename) {
    String name = rename.name();
    if (rename.ifExists() && names.kindOf(name).isEmpty()) {
      return;
    }
    editor.requireOwned(
        name, rename.kind() == ObjectKind.TABLE ? kindOfRelation(name) : rename.kind());
    editor.requireFreeName(rename.newName());
    editor.requireRoomToRename(name, rename.newName());
    editor.rename(name, rename.newName());
  }

  private void comment(SchemaCommand.SetComment comment) {
    String name = comment.name();
    editor.requireOwned(name, comment.column().isPresent() ? kindOfRelation(name) : comment.kind());
    comment.column().ifPresent(column -> requireColumn(name, column));
    UnaryOperator<ObjectDefinition> change =
        old -> old.withComment(comment.column().orElse(SchemaObject.ITSELF), comment.text());
    ObjectDefinitionStore definitions = objects.definitions();
    names.requireRoomToChange(actor.name(), List.of(name));
    names.memory().requireRoomFor(actor.name(), change.apply(definitions.of(names.keyOf(name))));
    definitions.put(change.apply(definitions.of(names.keyForChange(name))));
  }

  private void requireColumn(String relation, String column) {
    List<Field> fields =
        names
            .view(relation)
            .map(View::fields)
            .orElseGet(() -> objects.tables().table(names.keyOf(relation)).orElseThrow().fields());
    if (fields.stream().noneMatch(field -> field.name().equals(column))) {
      throw new StowageException(
          SqlState.UNDEFINED_COLUMN,
          "column \"%s\" of \"%s\" does not exist".formatted(column, relation));
    }
  }

  /** For the commands that take a table and a view alike. */
  private ObjectKind kindOfRelation(String name) {
    return names.kindOf(name).orElse(ObjectKind.TABLE);
  }
}
