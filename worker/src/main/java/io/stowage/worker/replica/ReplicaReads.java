package io.stowage.worker.replica;

import io.stowage.model.table.DataFile;
import io.stowage.model.table.FileId;
import io.stowage.storage.store.DamagedFileException;
import io.stowage.storage.store.LocalDataFileStore;
import io.stowage.storage.store.ReplicaFileReader;
import java.nio.ByteBuffer;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** Reads whole replicas on one thread, and shows any other which read is waiting for the disk. */
final class ReplicaReads {
  /** The opening of a file, or the reading of one chunk. */
  record Read(FileId file, long number) {}

  private final LocalDataFileStore store;
  private final Predicate<FileId> isHung;
  private volatile Optional<Read> underWay = Optional.empty();
  private long reads;

  ReplicaReads(LocalDataFileStore store, Predicate<FileId> isHung) {
    this.isHung = isHung;
    this.store = store;
  }

  Optional<Read> underWay() {
    return underWay;
  }

  /** Passes on the chunks of a {@link ReplicaFileReader}. */
  void readFrom(DataFile file, long start, IntSupplier chunkBytes, Consumer<ByteBuffer> onChunk) {
    if (isHung.test(file.id())) {
      throw DamagedFileException.hung(file.id());
    }
    try (ReplicaFileReader source = shown(file, () -> store.send(file, start))) {
      while (source.hasNext()) {
        onChunk.accept(shown(file, () -> source.next(chunkBytes.getAsInt())));
      }
    }
  }

  private <T> T shown(DataFile file, Supplier<T> read) {
    underWay = Optional.of(new Read(file.id(), reads++));
    try {
      return read.get();
    } finally {
      underWay = Optional.empty();
    }
  }
}
