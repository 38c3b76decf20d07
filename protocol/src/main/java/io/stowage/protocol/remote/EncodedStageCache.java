package io.stowage.protocol.remote;

import com.google.protobuf.ByteString;
import io.stowage.model.stage.Stage;
import io.stowage.protocol.link.WorkerDirectory;
import io.stowage.protocol.wire.RecentConversions;
import io.stowage.protocol.wire.StageMessageCodec;

/** Encodes a stage once for all its workers. */
final class EncodedStageCache {
  private final RecentConversions<Stage, ByteString> recent;

  EncodedStageCache(WorkerDirectory directory) {
    recent =
        RecentConversions.byIdentity(
            stage -> StageMessageCodec.encode(stage, directory).toByteString());
  }

  ByteString of(Stage stage) {
    return recent.of(stage);
  }
}
