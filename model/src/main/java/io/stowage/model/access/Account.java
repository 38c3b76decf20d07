package io.stowage.model.access;

/**
 * What a login needs to know of a user, all from one moment.
 *
 * @param maxSessions at each coordinator; it does not bind a superuser
 */
public record Account(Principal user, Verifier password, boolean superuser, long maxSessions) {}
