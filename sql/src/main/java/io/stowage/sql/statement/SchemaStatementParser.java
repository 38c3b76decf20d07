package io.stowage.sql.statement;

import io.stowage.model.access.AccessCommand;
import io.stowage.model.error.SqlState;
import io.stowage.model.schema.NameResolution;
import io.stowage.model.schema.ObjectKind;
import io.stowage.model.schema.ObjectNames;
import io.stowage.model.schema.SchemaCommand;
import io.stowage.sql.lexer.CanonicalTableName;
import io.stowage.sql.lexer.SqlToken;
import io.stowage.sql.lexer.TokenCursor;
import io.stowage.sql.parser.FunctionDeclaration;
import io.stowage.sql.typing.BuiltInFunctions;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.stream.Stream;

/** Parses the statements about schemas and views, DROP, renames and COMMENT ON. */
record SchemaStatementParser(TokenCursor tokens, String text) {
  /** What follows CREATE SCHEMA. */
  SqlStatement createSchema() {
    boolean ifNotExists = tokens.accept("if", "not", "exists");
    boolean namedAfterOwner = tokens.accept("authorization");
    String name = TargetNameParser.schema(tokens);
    Optional<String> owner =
        namedAfterOwner
            ? Optional.of(ObjectNames.schemaOf(name))
            : tokens.accept("authorization")
                ? Optional.of(tokens.name().value())
                : Optional.empty();
    return statement(new SchemaCommand.CreateSchema(name, ifNotExists, owner));
  }

  /** What follows CREATE FUNCTION. */
  SqlStatement createFunction(boolean orReplace) {
    FunctionDeclaration function = FunctionDeclaration.parse(tokens);
    SqlToken own = function.name().getLast();
    if (function.name().size() == 1 && BuiltInFunctions.exists(own.value())) {
      throw own.error(
          SqlState.DUPLICATE_FUNCTION,
          "function %s is built in, and a name has only one function; choose another name"
              .formatted(own.value()));
    }
    String name =
        TargetNameParser.writable(
            CanonicalTableName.of(
                CanonicalTableName.asFunction(function.name()),
                orReplace ? NameResolution::foundOrCreated : NameResolution::created),
            own);
    return new SqlStatement.CreateView(
        text,
        name,
        orReplace,
        List.of(),
        new LazilyParsedQuery(function.body()),
        Optional.of(function));
  }

  /** What follows DROP. */
  SqlStatement drop() {
    ObjectKind kind = kind("DROP");
    boolean ifExists = tokens.accept("if", "exists");
    Set<String> names = new LinkedHashSet<>();
    do {
      names.add(existing(kind));
    } while (tokens.accept(","));
    boolean purge = kind == ObjectKind.TABLE && tokens.accept("purge");
    boolean cascade = tokens.accept("cascade");
    if (!cascade) {
      tokens.accept("restrict");
    }
    if (purge || (kind == ObjectKind.TABLE && tokens.accept("purge"))) {
      return statement(new SchemaCommand.PurgeTables(List.copyOf(names), ifExists, cascade));
    }
    return kind == ObjectKind.TABLE && names.size() == 1
        ? new SqlStatement.DropTable(text, names.iterator().next(), ifExists, cascade)
        : statement(new SchemaCommand.DropObjects(kind, List.copyOf(names), ifExists, cascade));
  }

  /**
   * What follows ALTER.
   *
   * @param ofTable parses the changes that only a table can have, given its name and IF EXISTS
   */
  SqlStatement alter(BiFunction<String, Boolean, SqlStatement> ofTable) {
    ObjectKind kind = kind("ALTER");

    boolean ifExists = tokens.accept("if", "exists");
    tokens.accept("only");
    String name = existing(kind);
    Optional<String> newName = newName(kind, name);
    if (newName.isPresent()) {
      return statement(new SchemaCommand.RenameObject(kind, name, newName.get(), ifExists));
    }

    if (tokens.accept("owner", "to")) {
      return new SqlStatement.Administer(
          text, new AccessCommand.SetOwner(name, tokens.name().value()), Optional.empty());
    }
    if ((kind == ObjectKind.VIEW || kind == ObjectKind.MATERIALIZED_VIEW)
        && tokens.peek().isOneOf(SqlToken.words("rename alter set reset"))) {
      throw tokens.peek().unsupported("this change of a view", "drop it, and create it again");
    }
    if (kind != ObjectKind.TABLE) {
      throw tokens.peek().syntaxError("RENAME TO or OWNER TO");
    }
    return new HistoryStatementParser(tokens, text)
        .alter(name, ifExists)
        .orElseGet(() -> ofTable.apply(name, ifExists));
  }

  /** What follows COMMENT. An empty text removes the comment, as NULL does. */
  SqlStatement comment() {
    tokens.expect("on");
    ObjectKind kind = ObjectKind.TABLE;
    Optional<String> column = Optional.empty();
    String name;
    if (tokens.accept("column")) {
      List<SqlToken> parts = TargetNameParser.parts(tokens);
      if (parts.size() == 1) {
        throw parts.getFirst().syntaxError("a table's name before the column's");
      }
      column = Optional.of(parts.getLast().value());
      name = TargetNameParser.existing(parts.subList(0, parts.size() - 1));
    } else {
      kind = kind("COMMENT ON");
      name = existing(kind);
    }
    tokens.expect("is");
    String comment =
        tokens.accept("null") ? "" : tokens.take(SqlToken.Kind.STRING, "a string").value();
    return statement(
        new SchemaCommand.SetComment(
            kind, name, column, Optional.of(comment).filter(own -> !own.isEmpty())));
  }

  private Optional<String> newName(ObjectKind kind, String name) {
    if (tokens.accept("rename", "to")) {
      return Optional.of(
          kind == ObjectKind.SCHEMA
              ? TargetNameParser.changeableSchema(tokens)
              : ObjectNames.of(
                  ObjectNames.schemaOf(name),
                  CanonicalTableName.part(tokens.name())
                      + (kind == ObjectKind.FUNCTION ? ObjectNames.FUNCTION_MARK : "")));
    }
    if (kind == ObjectKind.SCHEMA || !tokens.accept("set", "schema")) {
      return Optional.empty();
    }
    if (ObjectNames.isTemporary(name)) {
      throw tokens.peek().unsupported("moving a temporary table or view into a schema");
    }
    String schema = ObjectNames.schemaOf(TargetNameParser.schema(tokens));
    return Optional.of(ObjectNames.of(schema, ObjectNames.localName(name)));
  }

  private ObjectKind kind(String verb) {
    if (tokens.accept("materialized", "view")) {
      return ObjectKind.MATERIALIZED_VIEW;
    }
    SqlToken word = tokens.name();
    return Stream.of(ObjectKind.values())
        .filter(kind -> word.is(kind.noun()))
        .findAny()
        .orElseThrow(() -> word.unsupported(verb + " " + word));
  }

  private String existing(ObjectKind kind) {
    return switch (kind) {
      case SCHEMA -> TargetNameParser.changeableSchema(tokens);
      case FUNCTION -> TargetNameParser.function(tokens);
      case TABLE, VIEW, MATERIALIZED_VIEW -> StatementParser.target(tokens);
    };
  }

  private SqlStatement statement(SchemaCommand command) {
    return new SqlStatement.ChangeSchema(text, command);
  }
}
