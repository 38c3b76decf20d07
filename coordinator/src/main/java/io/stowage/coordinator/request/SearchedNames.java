package io.stowage.coordinator.request;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.schema.ObjectNames;
import io.stowage.sql.statement.SqlStatement;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * A statement as it was sent, and the search path that gave its unqualified names their schemas.
 * Its tables are read later than that. Under the path {@code live, archive}, {@code t} may have
 * become {@code archive.t} by the time that its job looks for {@code live.t}.
 */
public record SearchedNames(SqlStatement sent, List<String> path, SessionWorkspaces catalog) {
  /** Before it is resolved, a name without a schema looks like one in public. */
  public static List<String> unqualified(SqlStatement statement) {
    return statement
        .names()
        .filter(name -> name.equals(ObjectNames.localName(name)))
        .distinct()
        .toList();
  }

  /**
   * A {@link TableMovedException} if the error says that what a name meant is missing, and the path
   * has a table of that name now. Otherwise the error itself.
   */
  public StowageException explain(StowageException error, JobSettings settings) {
    if (error.state() != SqlState.UNDEFINED_TABLE) {
      return error;
    }
    String message = String.valueOf(error.getMessage());
    try {
      return unqualified(sent).stream()
          .filter(
              name ->
                  message.contains(
                      "\"%s\" does not exist".formatted(settings.resolution().existing(name))))
          .filter(name -> isOnPath(name, settings))
          .findFirst()
          .<StowageException>map(name -> new TableMovedException(name, error))
          .orElse(error);
    } catch (StowageException _) {
      // The job must be ended even if the catalog cannot tell.
      return error;
    }
  }

  /** A resolution lists only what is found after the first schema, so another one is put first. */
  private boolean isOnPath(String name, JobSettings settings) {
    List<String> longer =
        Stream.concat(Stream.of(ObjectNames.TEMPORARY_SCHEMA), path.stream()).toList();
    return catalog
        .resolve(settings.user(), settings.scope(), longer, List.of(name), Optional.empty())
        .schemas()
        .containsKey(name);
  }
}
