package io.stowage.catalog.raft;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.stowage.catalog.rejoin.RaftLogPosition;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.locks.LockSupport;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.thirdparty.com.google.protobuf.CodedInputStream;

/**
 * One file of Ratis's log. It holds a header, then entries, each after its length and before its
 * CRC32C, and then zeros. It is read here because Ratis's own reader does not tell damage from a
 * write that a crash cut short, or from a read that failed.
 *
 * @param last empty for the open segment, which is still being written
 */
record RaftSegmentFile(Path path, long first, OptionalLong last) {
  private static final Pattern NAME = Pattern.compile("log_(?:inprogress_(\\d+)|(\\d+)-(\\d+))");
  private static final byte[] HEADER = "RaftLog1".getBytes(US_ASCII);
  private static final int SECTOR_BYTES = 512;
  private static final int READ_TRIES = 30;
  private static final Duration READ_PAUSE = Duration.ofSeconds(1);

  /**
   * The entries before the first that cannot be read.
   *
   * @param bytes where they end in the file
   * @param damaged whether something follows them that no interrupted write explains
   */
  record Contents(List<RaftLogPosition> entries, int bytes, boolean damaged) {}

  /** The segments in a folder, in the log's order. */
  static List<RaftSegmentFile> in(Path folder) throws IOException {
    List<RaftSegmentFile> segments = new ArrayList<>();
    try (Stream<Path> files = Files.list(folder)) {
      for (Path file : files.toList()) {
        Matcher name = NAME.matcher(String.valueOf(file.getFileName()));
        if (name.matches()) {
          segments.add(
              name.group(1) != null
                  ? new RaftSegmentFile(file, Long.parseLong(name.group(1)), OptionalLong.empty())
                  : new RaftSegmentFile(
                      file,
                      Long.parseLong(name.group(2)),
                      OptionalLong.of(Long.parseLong(name.group(3)))));
        }
      }
    }
    segments.sort(Comparator.comparingLong(RaftSegmentFile::first));
    return segments;
  }

  Contents read() throws IOException {
    byte[] file = readPatiently();
    List<RaftLogPosition> entries = new ArrayList<>();
    if (!Arrays.equals(Arrays.copyOf(file, HEADER.length), HEADER)) {
      return new Contents(entries, 0, !isTorn(file, 0, HEADER.length));
    }
    int start = HEADER.length;
    while (first + entries.size() <= last.orElse(Long.MAX_VALUE)) {
      var in = CodedInputStream.newInstance(file, start, file.length - start);
      long end = start + 1L;
      try {
        int length = in.readRawVarint32();
        end = (long) start + in.getTotalBytesRead() + Math.max(length, 0) + Integer.BYTES;
        if (length > 0 && end <= file.length && hasChecksum(file, start, (int) end)) {
          LogEntryProto entry = LogEntryProto.parseFrom(in.readRawBytes(length));
          entries.add(new RaftLogPosition(entry.getTerm(), entry.getIndex()));
          start = (int) end;
          continue;
        }
      } catch (IOException _) {
        // These bytes are no entry.
      }
      return new Contents(entries, start, !isTorn(file, start, end));
    }
    return new Contents(entries, start, false);
  }

  /** Cuts off whatever follows these contents, and makes a closed segment's name fit them. */
  void trimTo(Contents contents) throws IOException {
    try (FileChannel channel = FileChannel.open(path, StandardOpenOption.WRITE)) {
      channel.truncate(contents.bytes());
    }
    if (last.isPresent()) {
      Files.move(
          path, path.resolveSibling("log_" + first + "-" + contents.entries().getLast().index()));
    }
  }

  private static boolean hasChecksum(byte[] file, int start, int end) {
    CRC32C checksum = new CRC32C();
    checksum.update(file, start, end - start - Integer.BYTES);
    return (int) checksum.getValue() == ByteBuffer.wrap(file).getInt(end - Integer.BYTES);
  }

  /**
   * Whether a part of these bytes may never have been written. Disks write whole sectors, and Ratis
   * fills the file with zeros first.
   */
  private static boolean isTorn(byte[] file, int start, long end) {
    if (end > file.length) {
      return true;
    }
    for (int from = start, to; from < end; from = to) {
      to = Math.min(file.length, from - from % SECTOR_BYTES + SECTOR_BYTES);
      if (IntStream.range(from, to).allMatch(at -> file[at] == 0)) {
        return true;
      }
    }
    return false;
  }

  /** An error of the device often passes. One that does not is a bad sector. */
  private byte[] readPatiently() throws IOException {
    for (int tries = 1; ; tries++) {
      try {
        return Files.readAllBytes(path);
      } catch (IOException e) {
        if (e.getClass() != IOException.class || Thread.currentThread().isInterrupted()) {
          throw e;
        }
        if (tries == READ_TRIES) {
          throw new StowageException(
              SqlState.DATA_CORRUPTED, "%s cannot be read: %s".formatted(path, e.getMessage()));
        }
        LockSupport.parkNanos(READ_PAUSE.toNanos());
      }
    }
  }
}
