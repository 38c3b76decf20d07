package io.stowage.storage.store;

import io.stowage.model.table.FileId;
import java.nio.ByteBuffer;
import java.util.function.LongConsumer;

/** Discards files, and tells only how they grow. */
public record MeasuringFileSink(LongConsumer growth) implements DataFileSink {
  @Override
  public DataFileOutput create(FileId id) {
    return new DataFileOutput() {
      private long size;

      @Override
      public void write(ByteBuffer bytes) {
        size += bytes.remaining();
        growth.accept(bytes.remaining());
        bytes.position(bytes.limit());
      }

      @Override
      public long size() {
        return size;
      }

      @Override
      public int checksum() {
        return 0;
      }

      @Override
      public void complete() {}

      @Override
      public void close() {}
    };
  }

  @Override
  public void delete(FileId id) {}
}
