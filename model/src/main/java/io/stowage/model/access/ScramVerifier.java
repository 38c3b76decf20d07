package io.stowage.model.access;

/**
 * The stored form of a SCRAM-SHA-256 password, in base 64. It is enough to check a client's proof,
 * but not to forge one.
 */
public record ScramVerifier(int iterations, String salt, String storedKey, String serverKey) {
  /**
   * Hides the keys, because someone who reads them in a log could test password guesses against
   * them.
   */
  @Override
  public String toString() {
    return "SCRAM-SHA-256";
  }
}
