package io.stowage.worker.replica;

import io.stowage.model.table.FileId;
import io.stowage.protocol.link.FileTransferChunk;
import java.nio.ByteBuffer;
import java.util.OptionalInt;
import java.util.concurrent.ThreadLocalRandom;

/** How far one file has been sent to one worker. One thread at a time adds parts. */
final class OutgoingReplica {
  private final FileId file;
  private final long stream = ThreadLocalRandom.current().nextLong();
  private volatile boolean acknowledged;
  private volatile long offset;
  private long wireBytes;

  OutgoingReplica(FileId file) {
    this.file = file;
  }

  long stream() {
    return stream;
  }

  long offset() {
    return offset;
  }

  long wireBytes() {
    return wireBytes;
  }

  FileTransferChunk.Part nextPart(int length, ByteBuffer sent, OptionalInt checksum) {
    var part =
        new FileTransferChunk.Part(file, stream, acknowledged, offset, length, sent, checksum);
    offset = part.end();
    wireBytes += sent.remaining();
    return part;
  }

  void acknowledge() {
    acknowledged = true;
  }
}
