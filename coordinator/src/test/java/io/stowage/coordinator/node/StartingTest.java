package io.stowage.coordinator.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stowage.model.access.Principal;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.protocol.rpc.Address;
import io.stowage.protocol.rpc.Secrets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class StartingTest {
  @TempDir Path folder;

  @Test
  void withoutTheCatalogItDoesNotClaimThatNothingWasPublished() {
    Address any = Address.loopback(0);
    List<Address> absentCatalog = List.of(Address.loopback(1));
    try (CoordinatorNode node =
        CoordinatorNode.start(
            new CoordinatorConfig(
                "c",
                any,
                any,
                absentCatalog,
                "m",
                folder,
                Secrets.generate(),
                1,
                Duration.ofHours(1)))) {
      assertThatThrownBy(() -> node.session(Principal.ADMIN))
          .isInstanceOfSatisfying(
              StowageException.class,
              error -> assertThat(error.state()).isEqualTo(SqlState.CANNOT_CONNECT_NOW));
    }
  }
}
