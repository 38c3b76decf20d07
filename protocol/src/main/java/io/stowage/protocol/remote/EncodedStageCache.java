package io.stowage.protocol.remote;

import com.google.protobuf.ByteString;
import io.stowage.model.stage.Stage;
import io.stowage.protocol.link.WorkerDirectory;
import io.stowage.protocol.wire.StageMessageCodec;
import java.lang.ref.WeakReference;
import java.util.concurrent.atomic.AtomicReferenceArray;

/**
 * Caches recently encoded stages by identity, so that a stage is encoded once for all its workers.
 * A stage may hold many megabytes of definitions or rows that nobody is charged for once its job
 * has ended, so the cache keeps nothing from being collected.
 */
final class EncodedStageCache {
  private static final int PLACES = 64;

  private final WorkerDirectory directory;
  private final AtomicReferenceArray<WeakReference<Entry>> places =
      new AtomicReferenceArray<>(PLACES);

  private record Entry(Stage stage, ByteString encoded) {}

  EncodedStageCache(WorkerDirectory directory) {
    this.directory = directory;
  }

  @SuppressWarnings("ReferenceEquality")
  ByteString of(Stage stage) {
    int place = Math.floorMod(System.identityHashCode(stage), PLACES);
    WeakReference<Entry> cached = places.get(place);
    Entry entry = cached == null ? null : cached.get();
    if (entry == null || entry.stage() != stage) {
      entry = new Entry(stage, StageMessageCodec.encode(stage, directory).toByteString());
      places.set(place, new WeakReference<>(entry));
    }
    return entry.encoded();
  }
}
