package io.stowage.sql.statement;

import io.stowage.sql.pgtype.PgType;
import java.util.List;
import java.util.Optional;

/**
 * A statement that changes nothing but the prepared statements and cursors of a connection, which
 * the gateway keeps.
 */
public sealed interface ConnectionCommand {
  /** The command tag, without any count of rows. */
  String tag();

  /** PREPARE, with the types of the first parameters. */
  record Prepare(String name, List<PgType> types, SqlStatement statement)
      implements ConnectionCommand {
    @Override
    public String tag() {
      return "PREPARE";
    }
  }

  /** EXECUTE, whose arguments are the columns of a query without FROM. */
  record Execute(String name, Optional<LazilyParsedQuery> arguments) implements ConnectionCommand {
    @Override
    public String tag() {
      return "EXECUTE";
    }
  }

  /** DEALLOCATE; without a name, of all. */
  record Deallocate(Optional<String> name) implements ConnectionCommand {
    @Override
    public String tag() {
      return name.isPresent() ? "DEALLOCATE" : "DEALLOCATE ALL";
    }
  }

  /** DECLARE. A cursor WITH HOLD outlives its transaction. */
  record Declare(String name, boolean withHold, SqlStatement.Select query)
      implements ConnectionCommand {
    @Override
    public String tag() {
      return "DECLARE CURSOR";
    }
  }

  /** FETCH, or MOVE, which sends no rows. */
  record Fetch(String cursor, Direction direction, long count, boolean isMove)
      implements ConnectionCommand {
    /** What the count is. */
    public enum Direction {
      /** So many rows. */
      FORWARD,
      /** The one row that is so far on. */
      RELATIVE,
      /** The one row with this number, from 1. */
      ABSOLUTE
    }

    @Override
    public String tag() {
      return isMove ? "MOVE" : "FETCH";
    }
  }

  /** CLOSE; without a name, of all cursors. */
  record Close(Optional<String> cursor) implements ConnectionCommand {
    @Override
    public String tag() {
      return cursor.isPresent() ? "CLOSE CURSOR" : "CLOSE CURSOR ALL";
    }
  }

  /** DISCARD ALL, which leaves the session as it was when it began. */
  record DiscardAll() implements ConnectionCommand {
    @Override
    public String tag() {
      return "DISCARD ALL";
    }
  }

  /** DISCARD TEMP, which drops the session's temporary tables and views. */
  record DiscardTemporary() implements ConnectionCommand {
    @Override
    public String tag() {
      return "DISCARD TEMP";
    }
  }

  /**
   * ANALYZE, VACUUM or REINDEX. They change no answer, so only their names are checked, by binding
   * these queries.
   */
  record OnlyChecked(String tag, List<SqlStatement.Select> queries) implements ConnectionCommand {}

  /** A statement that undoes what cannot be done here, such as the UNLISTEN that pools send. */
  record Ignored(String tag) implements ConnectionCommand {}
}
