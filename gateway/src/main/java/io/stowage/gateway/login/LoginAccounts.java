package io.stowage.gateway.login;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.ongres.scram.common.ScramFunctions;
import io.stowage.model.access.BuiltInUsers;
import io.stowage.model.access.LoginAccount;
import io.stowage.model.access.ScramVerifier;
import io.stowage.model.access.UserIdentity;
import io.stowage.sql.lexer.PasswordHashing;
import java.util.Arrays;
import java.util.Base64;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Function;

/**
 * Looks up the users who may log in. The admin's password is kept here, so the admin can log in
 * while the catalog is down.
 */
public final class LoginAccounts {
  private final LoginAccount admin;
  private final ScramVerifier unknownUserVerifier =
      PasswordHashing.verifier(UUID.randomUUID().toString());
  private final UUID cluster;
  private final PasswordCheckLimiter passwordChecks = new PasswordCheckLimiter();
  private final Function<String, Optional<LoginAccount>> created;

  private final Optional<DirectoryLogin> directory;

  public LoginAccounts(
      String adminPassword, UUID cluster, Function<String, Optional<LoginAccount>> created) {
    this(adminPassword, cluster, created, Optional.empty());
  }

  public LoginAccounts(
      String adminPassword,
      UUID cluster,
      Function<String, Optional<LoginAccount>> created,
      Optional<DirectoryLogin> directory) {
    this.directory = directory;
    this.admin =
        new LoginAccount(UserIdentity.ADMIN, PasswordHashing.verifier(adminPassword), true, 0);
    this.cluster = cluster;
    this.created = created;
  }

  PasswordCheckLimiter passwordChecks() {
    return passwordChecks;
  }

  LoginAccount of(String user) {
    return user.equals(BuiltInUsers.ADMIN)
        ? admin
        : created
            .apply(user)
            .orElseGet(
                () -> new LoginAccount(new UserIdentity(user, -1), decoy(user), false, 0, true));
  }

  /** The directory that checks this account's password. An unknown name may be a new user's. */
  Optional<DirectoryLogin> directoryOf(LoginAccount account) {
    return directory.filter(_ -> account.ldap());
  }

  /**
   * A verifier for an unknown user, whose login then takes the same steps as any other and fails on
   * the password. Like a real salt, its salt differs from name to name and is the same at every
   * coordinator, so a client cannot find out which users exist.
   */
  private ScramVerifier decoy(String user) {
    byte[] digest =
        ScramFunctions.hmac(
            ScramAuthenticator.MECHANISM, cluster.toString().getBytes(UTF_8), user.getBytes(UTF_8));
    byte[] salt =
        Arrays.copyOf(digest, Base64.getDecoder().decode(unknownUserVerifier.salt()).length);
    return new ScramVerifier(
        unknownUserVerifier.iterations(),
        Base64.getEncoder().encodeToString(salt),
        unknownUserVerifier.storedKey(),
        unknownUserVerifier.serverKey());
  }
}
