package io.stowage.sql.lexer;

/**
 * A password that was masked in a statement's text. Only slow, salted hashes of it can be obtained.
 */
public final class MaskedPassword {
  private final String password;

  public MaskedPassword(String password) {
    this.password = password;
  }

  /**
   * A hash that depends only on the password and the salt. Guessing the password from it is as
   * costly as from a SCRAM verifier.
   */
  public String slowHash(byte[] salt) {
    // The prefix lets an empty password be hashed, and a verifier be hashed like any other text.
    return PasswordHashing.derive("password:" + password, salt).storedKey();
  }

  @Override
  public String toString() {
    return PasswordHashing.MASK;
  }
}
