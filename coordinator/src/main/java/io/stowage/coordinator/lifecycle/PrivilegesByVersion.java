package io.stowage.coordinator.lifecycle;

import io.stowage.coordinator.catalogclient.RetryingClusterView;
import io.stowage.model.access.AccessCommand;
import io.stowage.model.access.Privilege;
import io.stowage.protocol.version.SoftwareRelease;
import java.util.List;
import java.util.Optional;

/** Lets ALL PRIVILEGES mean those that the cluster's version has, while an upgrade is under way. */
final class PrivilegesByVersion {
  private static final List<Privilege> BEFORE_ROW_CHANGES =
      List.of(Privilege.SELECT, Privilege.INSERT);

  private PrivilegesByVersion() {}

  static AccessCommand restrict(AccessCommand command, RetryingClusterView cluster) {
    return switch (command) {
      case AccessCommand.GrantPrivileges(var named) ->
          new AccessCommand.GrantPrivileges(restrict(named, cluster));
      case AccessCommand.RevokePrivileges(var named) ->
          new AccessCommand.RevokePrivileges(restrict(named, cluster));
      default -> command;
    };
  }

  private static AccessCommand.Privileges restrict(
      AccessCommand.Privileges named, RetryingClusterView cluster) {
    return named.kinds().equals(Privilege.on(Optional.empty()))
            && cluster.refresh().clusterVersion() < SoftwareRelease.ROW_CHANGES_VERSION
        ? new AccessCommand.Privileges(BEFORE_ROW_CHANGES, named.tables(), named.grantees())
        : named;
  }
}
