package io.stowage.coordinator.session;

import io.stowage.coordinator.request.StatementRequest;
import io.stowage.model.access.AccessCommand;
import io.stowage.model.access.RoleMembership;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.schema.SchemaCommand;
import io.stowage.sql.statement.SqlStatement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The DROP USERs of a message that wait for its COMMIT. Users are not kept in workspaces, and in
 * {@code DROP TABLE u; DROP USER eve} the user owns the published table until then. A CREATE USER
 * of the same name waits behind its DROP, and so does whatever else cannot be rolled back and names
 * the new user.
 *
 * <p>A private change that names the new user, such as a GRANT on a table, cannot wait. The DROP
 * and the CREATE then become one {@link AccessCommand.ReplaceUser}, which is part of the COMMIT.
 */
final class PostponedUserChanges {
  /** By user, what is to run after the COMMIT. */
  private final Map<String, List<StatementRequest>> requests = new LinkedHashMap<>();

  /** The users whose latest statement is a DROP. */
  private final Set<String> dropped = new HashSet<>();

  List<StatementRequest> requests() {
    return requests.values().stream().flatMap(List::stream).toList();
  }

  /** The users whose DROP waits. */
  List<String> droppedUsers() {
    return requests.keySet().stream().filter(this::hasWaitingDrop).toList();
  }

  /** The new users whom a private change names, and of whom the catalog does not know yet. */
  List<String> neededBy(SqlStatement statement) {
    return usersNamedBy(statement).stream()
        .distinct()
        .filter(name -> !statement.changes().isEmpty())
        .filter(name -> hasWaitingDrop(name) && !dropped.contains(name))
        .toList();
  }

  /** Has a needed user's DROP and CREATE run as one private statement. */
  void replace(String name, Consumer<StatementRequest> run) {
    List<StatementRequest> both = waitingFor(name).subList(0, 2);
    var create = (SqlStatement.Administer) both.getLast().statement();
    run.accept(
        requestLike(
            both.getLast(),
            both.getFirst().statement().text() + "; " + create.text(),
            new AccessCommand.ReplaceUser((AccessCommand.CreateUser) create.decree())));
    both.clear();
  }

  /**
   * Returns whether it has taken the request, which then counts as done.
   *
   * @param runNow is given a GRANT or a REVOKE without the new users, which also checks it
   */
  boolean take(
      StatementRequest request, Predicate<String> mayDropLater, Consumer<StatementRequest> runNow) {
    AccessCommand command = commandOf(request.statement()).orElse(null);
    List<String> named = usersNamedBy(request.statement());
    for (String name : named) {
      if (dropped.contains(name)) {
        if (command instanceof AccessCommand.DropUser drop && drop.ifExists()) {
          return true;
        }
        throw new StowageException(
            SqlState.UNDEFINED_OBJECT, "user \"%s\" does not exist".formatted(name));
      }
    }
    List<String> newUsers = named.stream().distinct().filter(requests::containsKey).toList();
    switch (command) {
      case AccessCommand.DropUser drop when mayDropLater.test(drop.name()) -> {
        requests.put(drop.name(), new ArrayList<>(List.of(request)));
        dropped.add(drop.name());
      }
      case AccessCommand.CreateUser create when dropped.contains(create.name()) -> {
        waitingFor(create.name()).add(request);
        dropped.remove(create.name());
      }
      case AccessCommand.AlterUser _,
          AccessCommand.AssignPool _,
          AccessCommand.CreateUser _,
          AccessCommand.ChangeMemberships _,
          AccessCommand.ChangeDefaultPrivileges _
          when !newUsers.isEmpty() ->
          // It runs once all of them have been created.
          waitingFor(requests.keySet().stream().filter(newUsers::contains).toList().getLast())
              .add(request);
      case AccessCommand grant
          when !newUsers.isEmpty() && request.statement().changes().isEmpty() -> {
        String text = request.statement().text();
        List<String> others = named.stream().filter(name -> !newUsers.contains(name)).toList();
        runNow.accept(requestLike(request, text, withGrantees(grant, others)));
        for (String name : newUsers) {
          waitingFor(name).add(requestLike(request, text, withGrantees(grant, List.of(name))));
        }
      }
      case null, default -> {
        return false;
      }
    }
    return true;
  }

  /** Whether the name has been dropped in this transaction, whatever it means now. */
  boolean hasChanged(String name) {
    return requests.containsKey(name);
  }

  private List<StatementRequest> waitingFor(String name) {
    return requests.getOrDefault(name, List.of());
  }

  private boolean hasWaitingDrop(String name) {
    return waitingFor(name).stream()
        .flatMap(request -> commandOf(request.statement()).stream())
        .anyMatch(AccessCommand.DropUser.class::isInstance);
  }

  private static StatementRequest requestLike(
      StatementRequest request, String text, AccessCommand command) {
    return new StatementRequest(
        request.jobSettings(),
        new SqlStatement.Administer(text, command, Optional.empty()),
        List.of(),
        Duration.ZERO);
  }

  private static AccessCommand withGrantees(AccessCommand command, List<String> grantees) {
    if (command instanceof AccessCommand.ChangeLocationGrants change) {
      return new AccessCommand.ChangeLocationGrants(
          change.location(), change.kinds(), grantees, change.revoke());
    }
    return command
        .changedPrivileges()
        .map(all -> new AccessCommand.Privileges(all.kinds(), all.tables(), grantees))
        .<AccessCommand>map(
            command instanceof AccessCommand.GrantPrivileges
                ? AccessCommand.GrantPrivileges::new
                : AccessCommand.RevokePrivileges::new)
        .orElse(command);
  }

  private static Optional<AccessCommand> commandOf(SqlStatement statement) {
    return statement instanceof SqlStatement.Administer administer
        ? Optional.of(administer.decree())
        : Optional.empty();
  }

  static List<String> usersNamedBy(SqlStatement statement) {
    return statement instanceof SqlStatement.ChangeSchema change
            && change.command() instanceof SchemaCommand.CreateSchema create
        ? create.owner().stream().toList()
        : commandOf(statement).map(PostponedUserChanges::usersNamedBy).orElse(List.of());
  }

  private static List<String> usersNamedBy(AccessCommand command) {
    return switch (command) {
      case AccessCommand.DropUser drop -> List.of(drop.name());
      case AccessCommand.AlterUser alter -> List.of(alter.name());
      case AccessCommand.AssignPool assign -> List.of(assign.user());
      case AccessCommand.CreateUser create ->
          namesIn(create.memberships()).filter(name -> !name.equals(create.name())).toList();
      case AccessCommand.ChangeMemberships change -> namesIn(change.memberships()).toList();
      case AccessCommand.ChangeDefaultPrivileges change ->
          Stream.concat(change.creators().stream(), change.grantees().stream()).toList();
      case AccessCommand.SetOwner change -> List.of(change.owner());
      case AccessCommand.ChangeLocationGrants change -> change.grantees();
      default ->
          command.changedPrivileges().map(AccessCommand.Privileges::grantees).orElse(List.of());
    };
  }

  private static Stream<String> namesIn(List<RoleMembership> memberships) {
    return memberships.stream().flatMap(each -> Stream.of(each.role(), each.member()));
  }
}
