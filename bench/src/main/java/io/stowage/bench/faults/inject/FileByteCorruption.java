package io.stowage.bench.faults.inject;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Optional;
import java.util.Random;

/** One byte of a file, inverted in place. */
record FileByteCorruption(Path file, long position, byte wrong) {
  /** Empty if the file has gone, or has nothing in it. */
  static Optional<FileByteCorruption> somewhereIn(Path file, Random random) throws IOException {
    try {
      byte[] content = Files.readAllBytes(file);
      // A log file ends with preallocated zeros, which are never read.
      int length = content.length;
      while (length > 0 && content[length - 1] == 0) {
        length--;
      }
      if (length == 0) {
        return Optional.empty();
      }
      int position = random.nextInt(length);
      FileByteCorruption corruption =
          new FileByteCorruption(file, position, (byte) ~content[position]);
      corruption.write(corruption.wrong);
      return Optional.of(corruption);
    } catch (NoSuchFileException _) {
      return Optional.empty();
    }
  }

  /** Whether the byte is still wrong. It is not once the file has been removed or replaced. */
  boolean remains() throws IOException {
    try (FileChannel channel = FileChannel.open(file)) {
      ByteBuffer found = ByteBuffer.allocate(1);
      return channel.read(found, position) == 1 && found.get(0) == wrong;
    } catch (NoSuchFileException _) {
      return false;
    }
  }

  /** Returns whether there was anything left to undo. */
  boolean undo() throws IOException {
    try {
      boolean remains = remains();
      if (remains) {
        write((byte) ~wrong);
      }
      return remains;
    } catch (NoSuchFileException _) {
      return false;
    }
  }

  private void write(byte value) throws IOException {
    try (FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
      channel.write(ByteBuffer.wrap(new byte[] {value}), position);
    }
  }
}
