package io.stowage.model.access;

/** What a login needs to know of a user, all from one moment. */
public record Account(Principal user, Verifier password) {}
