package io.stowage.coordinator.lifecycle;

import io.stowage.coordinator.catalogclient.RetryingClusterView;
import io.stowage.model.access.AccessCommand;
import io.stowage.model.access.Privilege;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.protocol.version.SoftwareRelease;
import java.util.List;
import java.util.Optional;

/**
 * While an upgrade is under way, lets ALL PRIVILEGES mean those that the cluster's version has, and
 * refuses the others.
 */
final class PrivilegesByVersion {
  private static final List<Privilege> BEFORE_ROW_CHANGES =
      List.of(Privilege.SELECT, Privilege.INSERT);

  private PrivilegesByVersion() {}

  static AccessCommand restrict(AccessCommand command, RetryingClusterView cluster) {
    if (changesRightToCreate(command)
        && cluster.refresh().clusterVersion() < SoftwareRelease.STRICT_RIGHTS_VERSION) {
      throw new StowageException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "limiting who may create schemas, or tables in public, needs cluster version %d; upgrade every node, and then run `stowage upgrade --finalize`"
              .formatted(SoftwareRelease.STRICT_RIGHTS_VERSION));
    }
    return switch (command) {
      case AccessCommand.GrantPrivileges(var named) ->
          new AccessCommand.GrantPrivileges(restrict(named, cluster));
      case AccessCommand.RevokePrivileges(var named) ->
          new AccessCommand.RevokePrivileges(restrict(named, cluster));
      // An older catalog knows of no publication that could hold a location.
      case AccessCommand.DropLocation drop
          when drop.cascade()
              && cluster.refresh().clusterVersion() < SoftwareRelease.PUBLICATIONS_VERSION ->
          new AccessCommand.DropLocation(drop.name(), drop.ifExists(), false);
      default -> command;
    };
  }

  /** An older catalog accepts a GRANT on public, which is open to all, and does nothing. */
  private static boolean changesRightToCreate(AccessCommand command) {
    return command
        .changedPrivileges()
        .filter(AccessCommand.Privileges::isAboutOpenObject)
        .filter(
            named ->
                command instanceof AccessCommand.RevokePrivileges
                    || named.tables().contains(Privilege.DATABASE))
        .isPresent();
  }

  private static AccessCommand.Privileges restrict(
      AccessCommand.Privileges named, RetryingClusterView cluster) {
    return named.kinds().equals(Privilege.on(Optional.empty()))
            && cluster.refresh().clusterVersion() < SoftwareRelease.ROW_CHANGES_VERSION
        ? new AccessCommand.Privileges(BEFORE_ROW_CHANGES, named.tables(), named.grantees())
        : named;
  }
}
