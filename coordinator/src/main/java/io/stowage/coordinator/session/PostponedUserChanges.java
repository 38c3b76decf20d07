package io.stowage.coordinator.session;

import io.stowage.coordinator.request.StatementRequest;
import io.stowage.model.access.AccessCommand;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.schema.SchemaCommand;
import io.stowage.sql.statement.SqlStatement;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * The DROP USERs of a message that wait for its COMMIT. Users are not kept in workspaces, and in
 * {@code DROP TABLE u; DROP USER eve} the user owns the published table until then. A CREATE USER
 * of the same name waits behind its DROP.
 */
final class PostponedUserChanges {
  private final List<StatementRequest> requests = new ArrayList<>();

  /** For each dropped user, whether another of that name has been created. */
  private final Map<String, Boolean> isCreatedAgain = new HashMap<>();

  List<StatementRequest> requests() {
    return requests;
  }

  List<String> droppedUsers() {
    return List.copyOf(isCreatedAgain.keySet());
  }

  /** Whether the statement names a user that the catalog does not have yet. */
  boolean areNeededBy(SqlStatement statement) {
    return usersNamedBy(statement).stream()
        .anyMatch(name -> isCreatedAgain.getOrDefault(name, false));
  }

  /** Returns whether it has taken the request, which then counts as done. */
  boolean take(StatementRequest request, Predicate<String> mayDropLater) {
    Optional<AccessCommand> command = commandOf(request.statement());
    for (String name : usersNamedBy(request.statement())) {
      if (isCreatedAgain.containsKey(name)) {
        if (command.orElse(null) instanceof AccessCommand.DropUser drop && drop.ifExists()) {
          return true;
        }
        throw new StowageException(
            SqlState.UNDEFINED_OBJECT, "user \"%s\" does not exist".formatted(name));
      }
    }
    if (command.isEmpty()) {
      return false;
    }
    switch (command.get()) {
      case AccessCommand.DropUser drop when mayDropLater.test(drop.name()) ->
          isCreatedAgain.put(drop.name(), false);
      case AccessCommand.CreateUser create when !isCreatedAgain.getOrDefault(create.name(), true) ->
          isCreatedAgain.put(create.name(), true);
      default -> {
        return false;
      }
    }
    requests.add(request);
    return true;
  }

  private static Optional<AccessCommand> commandOf(SqlStatement statement) {
    return statement instanceof SqlStatement.Administer administer
        ? Optional.of(administer.decree())
        : Optional.empty();
  }

  private static List<String> usersNamedBy(SqlStatement statement) {
    return statement instanceof SqlStatement.ChangeSchema change
            && change.command() instanceof SchemaCommand.CreateSchema create
        ? create.owner().stream().toList()
        : commandOf(statement).map(PostponedUserChanges::usersNamedBy).orElse(List.of());
  }

  private static List<String> usersNamedBy(AccessCommand command) {
    return switch (command) {
      case AccessCommand.DropUser drop -> List.of(drop.name());
      case AccessCommand.AlterUser alter -> List.of(alter.name());
      case AccessCommand.SetOwner change -> List.of(change.owner());
      case AccessCommand.ChangeLocationGrants change -> change.grantees();
      default ->
          command.changedPrivileges().map(AccessCommand.Privileges::grantees).orElse(List.of());
    };
  }
}
