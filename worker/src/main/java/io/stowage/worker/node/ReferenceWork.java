package io.stowage.worker.node;

import com.github.luben.zstd.Zstd;
import java.util.Random;

/**
 * A fixed piece of work, of about a tenth of a millisecond, by which processors are compared. It is
 * native code, so its time does not depend on how far the JVM has come with compiling. For one
 * thread at a time.
 */
final class ReferenceWork implements Runnable {
  private static final int BYTES = 16 << 10;
  private static final int ALPHABET = 8;

  private final byte[] text = new byte[BYTES];
  private final byte[] room = new byte[2 * BYTES];

  ReferenceWork() {
    Random random = new Random(0);
    for (int i = 0; i < BYTES; i++) {
      text[i] = (byte) random.nextInt(ALPHABET);
    }
  }

  @Override
  public void run() {
    var _ = Zstd.compressByteArray(room, 0, room.length, text, 0, BYTES, 1);
  }
}
