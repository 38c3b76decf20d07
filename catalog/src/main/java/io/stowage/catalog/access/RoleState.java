package io.stowage.catalog.access;

import io.stowage.model.access.DefaultGrant;
import io.stowage.model.access.RoleMembership;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * What a user has as a role among others.
 *
 * @param noInherit whether it has its roles' rights only after SET ROLE
 * @param ldap whether the directory checks its password, in place of any that it has here
 * @param memberships those of which it is the member
 * @param lastRevocation the latest job that has taken a role from it, directly or not
 * @param changedDefaults how its default privileges differ from a new user's
 */
public record RoleState(
    boolean noLogin,
    boolean noInherit,
    boolean ldap,
    List<RoleMembership> memberships,
    long lastRevocation,
    List<DefaultGrant> changedDefaults) {
  static final RoleState NONE = new RoleState(false, false, false, List.of(), 0, List.of());

  /** What the objects that it creates start with. */
  public Set<DefaultGrant> defaults() {
    return toggled(changedDefaults);
  }

  RoleState withDefaults(Set<DefaultGrant> defaults) {
    return new RoleState(
        noLogin, noInherit, ldap, memberships, lastRevocation, List.copyOf(toggled(defaults)));
  }

  RoleState withAttributes(boolean newNoLogin, boolean newNoInherit, boolean newLdap) {
    return new RoleState(
        newNoLogin, newNoInherit, newLdap, memberships, lastRevocation, changedDefaults);
  }

  RoleState withMemberships(List<RoleMembership> others) {
    return new RoleState(noLogin, noInherit, ldap, others, lastRevocation, changedDefaults);
  }

  RoleState revokedBy(long job) {
    return new RoleState(noLogin, noInherit, ldap, memberships, job, changedDefaults);
  }

  private static Set<DefaultGrant> toggled(Collection<DefaultGrant> grants) {
    Set<DefaultGrant> toggled = new LinkedHashSet<>(grants);
    if (!toggled.remove(DefaultGrant.EXECUTE_TO_PUBLIC)) {
      toggled.add(DefaultGrant.EXECUTE_TO_PUBLIC);
    }
    return toggled;
  }
}
