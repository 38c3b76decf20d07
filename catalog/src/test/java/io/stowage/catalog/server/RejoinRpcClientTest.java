package io.stowage.catalog.server;

import io.stowage.catalog.codec.SampleRecordGenerator;
import org.junit.jupiter.api.Test;

class RejoinRpcClientTest {
  @Test
  void everyMessageOfRejoiningSurvives() {
    SampleRecordGenerator.assertRoundTrips(RejoinRpcClient.REQUEST);
    SampleRecordGenerator.assertRoundTrips(RejoinRpcClient.RESPONSE);
    SampleRecordGenerator.assertRoundTrips(RejoinRpcClient.LOG_TRANSFER);
  }
}
