package io.stowage.sql.statement;

import io.stowage.model.access.AccessCommand;
import io.stowage.model.access.RoleMembership;
import io.stowage.model.error.SqlState;
import io.stowage.sql.lexer.TokenCursor;
import java.util.List;
import java.util.function.Supplier;

/**
 * Parses what grants and revokes roles.
 *
 * @param names takes a list of roles
 */
record MembershipParser(TokenCursor tokens, Supplier<List<String>> names) {
  private static final int MOST_PAIRS = 10_000;

  AccessCommand grant() {
    List<String> roles = names.get();
    tokens.expect("to");
    List<String> members = names.get();
    boolean admin = tokens.accept("with", "admin", "option");
    if (tokens.peek().is("with")) {
      throw tokens
          .peek()
          .unsupported("this option", "there is WITH ADMIN OPTION, and a member can be NOINHERIT");
    }
    return new AccessCommand.ChangeMemberships(pairs(roles, members, admin), false);
  }

  AccessCommand revoke() {
    boolean onlyAdmin = tokens.accept("admin", "option", "for");
    List<String> roles = names.get();
    tokens.expect("from");
    List<String> members = names.get();
    // No membership depends on the one who granted it.
    var _ = tokens.accept("cascade") || tokens.accept("restrict");
    return new AccessCommand.ChangeMemberships(pairs(roles, members, onlyAdmin), true);
  }

  /** The next option of a CREATE ROLE, if it is one of IN ROLE, ROLE and ADMIN. */
  List<RoleMembership> ofNewRole(String role) {
    if (tokens.accept("in", "role") || tokens.accept("in", "group")) {
      return pairs(names.get(), List.of(role), false);
    }
    boolean admin = tokens.accept("admin");
    return admin || tokens.accept("role") || tokens.accept("user")
        ? pairs(List.of(role), names.get(), admin)
        : List.of();
  }

  private List<RoleMembership> pairs(List<String> roles, List<String> members, boolean admin) {
    if ((long) roles.size() * members.size() > MOST_PAIRS) {
      throw tokens
          .peek()
          .error(
              SqlState.PROGRAM_LIMIT_EXCEEDED,
              "one statement may name %d memberships".formatted(MOST_PAIRS));
    }
    return roles.stream()
        .flatMap(role -> members.stream().map(member -> new RoleMembership(role, member, admin)))
        .toList();
  }
}
