package io.stowage.catalog.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import io.stowage.catalog.raft.CatalogRaftGroup;
import io.stowage.catalog.raft.RaftPeerRpcMethods;
import io.stowage.catalog.time.CatalogTime;
import io.stowage.protocol.rpc.ClusterSecrets;
import io.stowage.protocol.rpc.NodeAddress;
import io.stowage.protocol.rpc.RpcService;
import io.stowage.protocol.rpc.RpcTransport;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class QuorumClockTest {
  private static final long LEAD_MS = 3_600_000;
  private static final Duration DELAY = Duration.ofSeconds(1);

  @Test
  void itsBoundsHoldTheClockOfAMemberWhoseAnswerCameLate() {
    ClusterSecrets secrets = ClusterSecrets.generate();
    try (var own = new RpcTransport(secrets);
        var other = new RpcTransport(secrets)) {
      NodeAddress late =
          other.serve(
              NodeAddress.loopback(0),
              new RpcService(RaftPeerRpcMethods.SERVICE)
                  .answers(RaftPeerRpcMethods.READ_CLOCK, _ -> readAndDelay()));
      var clock =
          new QuorumClock(
              new CatalogRaftGroup(UUID.randomUUID(), List.of(NodeAddress.loopback(0), late), 0),
              own);

      clock.refresh();
      InProcessCatalogGroup.await(() -> clock.now().isPresent());

      long shown = System.currentTimeMillis() + LEAD_MS;
      assertThat(clock.now().orElseThrow().latest()).isGreaterThan(shown - DELAY.toMillis() / 10);
    }
  }

  private static CatalogTime readAndDelay() {
    var reading = CatalogTime.exactly(System.currentTimeMillis() + LEAD_MS);
    Uninterruptibles.sleepUninterruptibly(DELAY);
    return reading;
  }
}
