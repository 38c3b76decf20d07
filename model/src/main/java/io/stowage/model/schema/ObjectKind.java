package io.stowage.model.schema;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import java.util.Locale;

/** The kinds of object that have a name, an owner, grants and comments. */
public enum ObjectKind {
  TABLE,
  VIEW,
  SCHEMA,
  FUNCTION,
  MATERIALIZED_VIEW;

  public boolean hasRows() {
    return this == TABLE || this == MATERIALIZED_VIEW;
  }

  /** How a message calls an object of this kind, as in {@code schema "sales"}. */
  public String describe(String name) {
    return "%s \"%s\"".formatted(noun(), this == SCHEMA ? ObjectNames.schemaOf(name) : name);
  }

  public String noun() {
    return name().toLowerCase(Locale.ROOT).replace('_', ' ');
  }

  /** The error for an object of this kind where another kind is needed. */
  public StowageException isNot(ObjectKind needed, String name) {
    return new StowageException(
        SqlState.WRONG_OBJECT_TYPE,
        "\"%s\" is a %s, and this statement needs a %s".formatted(name, noun(), needed.noun()));
  }

  public StowageException missing(String name) {
    return new StowageException(
        switch (this) {
          case SCHEMA -> SqlState.INVALID_SCHEMA_NAME;
          case FUNCTION -> SqlState.UNDEFINED_FUNCTION;
          case TABLE, VIEW, MATERIALIZED_VIEW -> SqlState.UNDEFINED_TABLE;
        },
        describe(name) + " does not exist");
  }
}
