package io.stowage.coordinator.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stowage.coordinator.maintenance.SecondLayoutJobGenerator;
import io.stowage.model.access.UserIdentity;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.protocol.rpc.ClusterSecrets;
import io.stowage.protocol.rpc.NodeAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class CoordinatorStartupTest {
  @TempDir Path folder;

  @Test
  void withoutTheCatalogItDoesNotClaimThatNothingWasPublished() {
    try (CoordinatorNode node = start()) {
      assertThatThrownBy(() -> node.session(UserIdentity.ADMIN))
          .isInstanceOfSatisfying(
              StowageException.class,
              error -> assertThat(error.state()).isEqualTo(SqlState.CANNOT_CONNECT_NOW));
    }
  }

  @Test
  void aFolderHasOneCoordinatorAtATime() {
    try (var _ = start()) {
      assertThatThrownBy(() -> start().close())
          .hasMessageContaining("another coordinator is using");
    }
    start().close();
  }

  private CoordinatorNode start() {
    NodeAddress any = NodeAddress.loopback(0);
    List<NodeAddress> absentCatalog = List.of(NodeAddress.loopback(1));
    return CoordinatorNode.start(
        new CoordinatorConfig(
            "c",
            any,
            any,
            absentCatalog,
            "m",
            folder,
            ClusterSecrets.generate(),
            1,
            Duration.ofHours(1),
            SecondLayoutJobGenerator.DEFAULT_BUDGET_PERCENT));
  }
}
