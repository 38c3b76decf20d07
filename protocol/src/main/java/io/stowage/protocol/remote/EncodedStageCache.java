package io.stowage.protocol.remote;

import com.google.protobuf.ByteString;
import io.stowage.model.stage.Stage;
import io.stowage.protocol.link.WorkerDirectory;
import io.stowage.protocol.wire.StageMessageCodec;
import java.util.concurrent.atomic.AtomicReferenceArray;

/**
 * Caches recently encoded stages by identity, so that a stage is encoded once for all its workers.
 */
final class EncodedStageCache {
  private static final int PLACES = 64;

  private final WorkerDirectory directory;
  private final AtomicReferenceArray<Entry> places = new AtomicReferenceArray<>(PLACES);

  private record Entry(Stage stage, ByteString encoded) {}

  EncodedStageCache(WorkerDirectory directory) {
    this.directory = directory;
  }

  @SuppressWarnings("ReferenceEquality")
  ByteString of(Stage stage) {
    int place = Math.floorMod(System.identityHashCode(stage), PLACES);
    Entry entry = places.get(place);
    if (entry == null || entry.stage() != stage) {
      entry = new Entry(stage, StageMessageCodec.encode(stage, directory).toByteString());
      places.set(place, entry);
    }
    return entry.encoded();
  }
}
