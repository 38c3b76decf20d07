package io.stowage.model.access;

import java.util.List;

/**
 * Somebody whose password the firm's directory has accepted.
 *
 * @param roles those of the groups that the user is in
 * @param managedRoles those of all groups. The directory alone decides whether she has these.
 */
public record DirectoryUser(String name, List<String> roles, List<String> managedRoles) {}
