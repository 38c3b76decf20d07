package io.stowage.gateway.login;

import io.stowage.model.access.DirectoryUser;
import io.stowage.model.access.LoginAccount;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import java.net.InetAddress;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;

/** Logs in those whose passwords the firm's directory keeps. */
public final class DirectoryLogin {
  private final UserDirectory directory;
  private final Function<DirectoryUser, LoginAccount> admission;

  /** It is not that of the local users, who must not wait for a slow directory. */
  private final PasswordCheckLimiter passwordChecks = new PasswordCheckLimiter();

  /** {@code admission} gives the user an account and her roles, or throws. */
  public DirectoryLogin(UserDirectory directory, Function<DirectoryUser, LoginAccount> admission) {
    this.directory = directory;
    this.admission = admission;
  }

  /** The directory needs the password itself, so call this before a client is asked for it. */
  static void requireEncrypted(boolean isEncrypted) {
    if (!isEncrypted) {
      throw new StowageException(
          SqlState.INVALID_AUTHORIZATION,
          "a user of the directory must connect over TLS, with sslmode=verify-full or https");
    }
  }

  LoginAccount logIn(InetAddress client, String name, String password) {
    var accepted = new AtomicReference<Optional<DirectoryUser>>(Optional.empty());
    passwordChecks.check(
        client,
        name,
        () -> accepted.updateAndGet(_ -> directory.authenticate(name, password)).isPresent());
    return admission.apply(accepted.get().orElseThrow());
  }
}
