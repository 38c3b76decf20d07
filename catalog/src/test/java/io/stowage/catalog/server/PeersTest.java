package io.stowage.catalog.server;

import io.stowage.catalog.codec.Samples;
import org.junit.jupiter.api.Test;

class PeersTest {
  @Test
  void everyMessageOfRejoiningSurvives() {
    Samples.assertRoundTrips(Peers.INQUIRY);
    Samples.assertRoundTrips(Peers.REPORT);
    Samples.assertRoundTrips(Peers.LESSON);
  }
}
