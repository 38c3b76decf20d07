package io.stowage.coordinator.node;

import io.stowage.catalog.access.CatalogUser;
import io.stowage.catalog.client.Catalog;
import io.stowage.catalog.request.CatalogQuery;
import io.stowage.coordinator.request.JobSettings;
import io.stowage.coordinator.request.StatementCancellation;
import io.stowage.coordinator.request.StatementExecutor;
import io.stowage.coordinator.request.StatementRequest;
import io.stowage.model.access.AccessCommand;
import io.stowage.model.access.BuiltInUsers;
import io.stowage.model.access.DirectoryUser;
import io.stowage.model.access.LoginAccount;
import io.stowage.model.access.RoleMembership;
import io.stowage.model.access.ScramVerifier;
import io.stowage.model.access.UserIdentity;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.limit.UserLimit;
import io.stowage.sql.lexer.PasswordHashing;
import io.stowage.sql.statement.SqlStatement;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.Semaphore;
import java.util.stream.Collectors;

/**
 * Looks up the passwords of created users. Nothing is cached, so a change holds everywhere as soon
 * as its statement returns.
 */
public final class LoginAccountLookup {
  /**
   * These callers are not authenticated yet, and would pile up while the catalog is unreachable.
   */
  private static final int MOST_AT_ONCE = 1024;

  private final ScramVerifier unknownPassword =
      PasswordHashing.verifier(UUID.randomUUID().toString());

  private final Catalog catalog;
  private final Semaphore asking = new Semaphore(MOST_AT_ONCE);

  public LoginAccountLookup(Catalog catalog) {
    this.catalog = catalog;
  }

  public Optional<LoginAccount> accountOf(String name) {
    if (!asking.tryAcquire()) {
      throw new StowageException(
          SqlState.CANNOT_CONNECT_NOW, "too many users are logging in; try again shortly");
    }
    try {
      return catalog
          .call(new CatalogQuery.ReadUser(name))
          .filter(CatalogUser::canLogIn)
          .map(this::accountOf);
    } catch (StowageException e) {
      throw new StowageException(
          SqlState.CANNOT_CONNECT_NOW,
          "the catalog, which keeps the users, does not answer; try again shortly",
          e);
    } finally {
      asking.release();
    }
  }

  /**
   * Brings the catalog's record of a user into line with the directory, in a job of the admin's if
   * they differ. Throws unless the user may then log in.
   */
  public LoginAccount admit(DirectoryUser user, StatementExecutor jobs) {
    Optional<CatalogUser> known = catalog.call(new CatalogQuery.ReadUser(user.name()));
    boolean isDirectorys =
        known
            .map(found -> found.role().ldap())
            .orElse(
                !user.name().equals(BuiltInUsers.SYSTEM)
                    && user.name().length() <= BuiltInUsers.MAX_NAME_CHARS);
    if (isDirectorys && !managedRolesOf(known, user).equals(Set.copyOf(user.roles()))) {
      String text = "-- The directory gives %s the roles %s".formatted(user.name(), user.roles());
      var statement =
          new SqlStatement.Administer(text, new AccessCommand.AdmitUser(user), Optional.empty());
      var _ =
          jobs.execute(
              new StatementRequest(
                  JobSettings.defaultsFor(UserIdentity.ADMIN), statement, List.of(), Duration.ZERO),
              new StatementCancellation());
      known = catalog.call(new CatalogQuery.ReadUser(user.name()));
    }
    if (known.filter(found -> !found.role().ldap() || !found.canLogIn()).isPresent()) {
      throw refusal(user, "may not log in through the directory; ask a superuser");
    }
    if (managedRolesOf(known, user).isEmpty()) {
      throw refusal(user, "is in none of the directory's groups that have a role here");
    }
    return accountOf(known.orElseThrow());
  }

  private static Set<String> managedRolesOf(Optional<CatalogUser> known, DirectoryUser user) {
    return known.stream()
        .flatMap(found -> found.role().memberships().stream())
        .map(RoleMembership::role)
        .filter(user.managedRoles()::contains)
        .collect(Collectors.toSet());
  }

  private LoginAccount accountOf(CatalogUser user) {
    return new LoginAccount(
        user.principal(),
        user.password().filter(_ -> !user.role().ldap()).orElse(unknownPassword),
        user.superuser(),
        user.limit(UserLimit.MAX_SESSIONS),
        user.role().ldap());
  }

  private static StowageException refusal(DirectoryUser user, String reason) {
    return new StowageException(
        SqlState.INVALID_AUTHORIZATION, "user \"%s\" %s".formatted(user.name(), reason));
  }
}
