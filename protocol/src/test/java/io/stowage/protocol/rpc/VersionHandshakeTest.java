package io.stowage.protocol.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import io.stowage.protocol.version.SoftwareRelease;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class VersionHandshakeTest {
  private final List<String> refusals = new ArrayList<>();

  private boolean passesRequestsOf(SoftwareRelease release, String timeZoneRules) {
    var channel =
        new EmbeddedChannel(
            new VersionHandshake(SoftwareRelease.CURRENT, "2025b").gate(refusals::add));
    channel.writeInbound(new VersionHandshake(release, timeZoneRules).hello());
    return channel.writeInbound(new RpcFrame(RpcFrame.Kind.REQUEST, 1, "method", new byte[0]));
  }

  @Test
  void aNodeWithOtherTimeZoneRulesIsRefused() {
    assertThat(passesRequestsOf(SoftwareRelease.CURRENT, "2025b")).isTrue();
    assertThat(passesRequestsOf(SoftwareRelease.CURRENT, "2026a")).isFalse();
    assertThat(refusals).singleElement().asString().contains("2026a", "2025b", "one JDK");
  }

  @Test
  void aNodeOfTheReleaseBeforeIsRefused() {
    assertThat(passesRequestsOf(new SoftwareRelease("old", 1, 5), "")).isFalse();
    assertThat(refusals).singleElement().asString().contains("cluster version 5", "stop them all");
  }
}
