package io.stowage.gateway.login;

import com.ongres.scram.common.ScramFunctions;
import com.ongres.scram.common.ScramMechanism;
import com.ongres.scram.common.StringPreparation;
import java.security.SecureRandom;
import java.util.HashMap;
import java.util.Map;

/** The users who may log in. Of a password only what SCRAM needs is kept. */
public final class Accounts {
  static final ScramMechanism MECHANISM = ScramMechanism.SCRAM_SHA_256;
  static final int ITERATIONS = 4096;
  static final SecureRandom RANDOM = new SecureRandom();

  private static final int SALT_BYTES = 16;

  private final Map<String, Verifier> verifiers = new HashMap<>();
  private final Verifier nobody = new Verifier(ScramFunctions.nonce(32, RANDOM));

  /** The proofs of one password. */
  static final class Verifier {
    final byte[] salt = ScramFunctions.salt(SALT_BYTES, RANDOM);
    final byte[] storedKey;
    final byte[] serverKey;

    private Verifier(String password) {
      byte[] salted =
          ScramFunctions.saltedPassword(
              MECHANISM,
              StringPreparation.POSTGRESQL_PREPARATION,
              password.toCharArray(),
              salt,
              ITERATIONS);
      storedKey = ScramFunctions.storedKey(MECHANISM, ScramFunctions.clientKey(MECHANISM, salted));
      serverKey = ScramFunctions.serverKey(MECHANISM, salted);
    }
  }

  public Accounts(Map<String, String> passwords) {
    passwords.forEach((user, password) -> verifiers.put(user, new Verifier(password)));
  }

  /** An unknown user goes through the same steps, against a password that nobody has. */
  Verifier of(String user) {
    return verifiers.getOrDefault(user, nobody);
  }
}
