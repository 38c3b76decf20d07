package io.stowage.sql.text;

/** What a statement's text had in place of its mask. It gives out only slow, salted hashes. */
public final class MaskedPassword {
  private final String password;

  public MaskedPassword(String password) {
    this.password = password;
  }

  /** The same for the same password and salt, and as costly to guess from as a verifier. */
  public String slowHash(byte[] salt) {
    // The prefix lets an empty password be hashed, and a verifier be hashed like any other text.
    return Passwords.derive("password:" + password, salt).storedKey();
  }

  @Override
  public String toString() {
    return Passwords.MASK;
  }
}
