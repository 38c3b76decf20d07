package io.stowage.gateway.login;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.ongres.scram.common.ScramFunctions;
import io.stowage.model.access.Account;
import io.stowage.model.access.Principal;
import io.stowage.model.access.Users;
import io.stowage.model.access.Verifier;
import io.stowage.sql.text.Passwords;
import java.util.Arrays;
import java.util.Base64;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Function;

/**
 * Looks up the users who may log in. The admin's password is kept here, so the admin can log in
 * while the catalog is down.
 */
public final class Accounts {
  private final Account admin;
  private final Verifier nobody = Passwords.verifier(UUID.randomUUID().toString());
  private final UUID cluster;
  private final Function<String, Optional<Account>> created;

  public Accounts(String adminPassword, UUID cluster, Function<String, Optional<Account>> created) {
    this.admin = new Account(Principal.ADMIN, Passwords.verifier(adminPassword), true, 0);
    this.cluster = cluster;
    this.created = created;
  }

  Account of(String user) {
    return user.equals(Users.ADMIN)
        ? admin
        : created
            .apply(user)
            .orElseGet(() -> new Account(new Principal(user, -1), decoy(user), false, 0));
  }

  /**
   * A verifier for an unknown user, whose login then takes the same steps as any other and fails on
   * the password. Like a real salt, its salt differs from name to name and is the same at every
   * coordinator, so a client cannot find out which users exist.
   */
  private Verifier decoy(String user) {
    byte[] digest =
        ScramFunctions.hmac(
            Scram.MECHANISM, cluster.toString().getBytes(UTF_8), user.getBytes(UTF_8));
    byte[] salt = Arrays.copyOf(digest, Base64.getDecoder().decode(nobody.salt()).length);
    return new Verifier(
        nobody.iterations(),
        Base64.getEncoder().encodeToString(salt),
        nobody.storedKey(),
        nobody.serverKey());
  }
}
