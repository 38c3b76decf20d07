package io.stowage.model.access;

/**
 * That a user or a role belongs to a role.
 *
 * @param admin whether the member may add and remove the role's members
 */
public record RoleMembership(String role, String member, boolean admin) {}
