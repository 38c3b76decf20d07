package io.stowage.model.access;

/**
 * Everything that a login needs to know about a user, read from one state of the catalog.
 *
 * @param maxSessions the most sessions at each coordinator; superusers are exempt
 */
public record LoginAccount(
    UserIdentity user, ScramVerifier password, boolean superuser, long maxSessions) {}
