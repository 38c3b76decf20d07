package io.stowage.model.access;

/** What SCRAM-SHA-256 keeps of a password: enough to check a proof, not to make one. In base 64. */
public record Verifier(int iterations, String salt, String storedKey, String serverKey) {
  /** Guesses can be tried against the keys, so they stay out of logs. */
  @Override
  public String toString() {
    return "SCRAM-SHA-256";
  }
}
