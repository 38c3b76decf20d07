package io.stowage.model.access;

/**
 * Everything that a login needs to know about a user, read from one state of the catalog.
 *
 * @param maxSessions the most sessions at each coordinator; superusers are exempt
 * @param ldap whether the directory checks the password. Nothing then matches {@code password}.
 */
public record LoginAccount(
    UserIdentity user, ScramVerifier password, boolean superuser, long maxSessions, boolean ldap) {
  public LoginAccount(
      UserIdentity user, ScramVerifier password, boolean superuser, long maxSessions) {
    this(user, password, superuser, maxSessions, false);
  }
}
