package io.stowage.coordinator.replay;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import io.stowage.catalog.codec.CatalogFileSignature;
import io.stowage.catalog.codec.CatalogRequestCodec;
import io.stowage.catalog.codec.ImageProto.ImagePart;
import io.stowage.catalog.request.CatalogCommand;
import io.stowage.catalog.state.CatalogImage;
import io.stowage.catalog.state.CatalogState;
import io.stowage.catalog.time.CatalogTime;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Checks the invariant of replication: <b>a member's state and a command's outcome follow from the
 * log alone.</b> They depend neither on the JVM, nor on when it runs, nor on the reads that the
 * member has served, nor on the snapshot from which it started.
 */
public final class LogReplay {
  private static final int MEAN_COMMANDS_PER_RESTART = 6;

  /** Commands by their names, for all logs. */
  private final Map<String, Integer> counts = new TreeMap<>();

  private LogReplay() {}

  /**
   * Replays the logs in a folder. Prints each one's first difference, and how many commands of each
   * kind there were. Exits with 1 if anything differs. Given a capacity too, it only does {@link
   * #addLogsWithCapacity}.
   */
  public static void main(String[] arguments) throws IOException {
    if (arguments.length > 1) {
      addLogsWithCapacity(Path.of(arguments[0]), Long.parseLong(arguments[1]));
      return;
    }
    var replay = new LogReplay();
    boolean differs = false;
    for (Path log : logsIn(Path.of(arguments[0]))) {
      Optional<String> difference = replay.firstDifference(log);
      difference.ifPresent(text -> System.out.printf("DIFFERS %s: %s%n", log, text));
      differs |= difference.isPresent();
    }
    replay.counts.forEach((name, count) -> System.out.printf("%8d %s%n", count, name));
    System.exit(differs ? 1 : 0);
  }

  /**
   * Adds to each log in a folder what a member with so little capacity makes of the same commands.
   * It refuses some, and packs the files that it keeps.
   */
  static void addLogsWithCapacity(Path folder, long capacity) throws IOException {
    for (Path log : logsIn(folder)) {
      var state = new CatalogState();
      var recorder = new CommandRecorder(Files.createTempFile(folder, "full", ".log"), capacity);
      for (RecordedCommand entry : RecordedCommand.readAll(log)) {
        try {
          var _ = recorder.apply(state, commandOf(entry), CatalogTime.exactly(entry.millis()));
        } catch (RuntimeException _) {
          // It is in the new log.
        }
      }
    }
  }

  private static List<Path> logsIn(Path folder) throws IOException {
    try (Stream<Path> files = Files.list(folder)) {
      return files.sorted().toList();
    }
  }

  /** Of a member that applies the whole log, or of one that keeps restarting from snapshots. */
  private Optional<String> firstDifference(Path log) throws IOException {
    List<RecordedCommand> entries = RecordedCommand.readAll(log);
    var random = new Random(entries.size());
    var steady = new CatalogState();
    var restarting = new CatalogState();
    for (int index = 0; index < entries.size(); index++) {
      RecordedCommand entry = entries.get(index);
      String name = commandOf(entry).getClass().getSimpleName();
      counts.merge(name, 1, Integer::sum);
      if (random.nextInt(MEAN_COMMANDS_PER_RESTART) == 0) {
        restarting =
            new CatalogState(CatalogImage.readFrom(CommandRecorder.imageOf(restarting).newInput()));
      }
      Optional<String> difference = apply(entry, steady).map(text -> "without restarts, " + text);
      if (difference.isEmpty()) {
        difference = apply(entry, restarting).map(text -> "after restarts, " + text);
      }
      if (difference.isPresent()) {
        return Optional.of("at command %d, %s, %s".formatted(index, name, difference.get()));
      }
    }
    return Optional.empty();
  }

  private static Optional<String> apply(RecordedCommand entry, CatalogState member)
      throws IOException {
    CatalogCommand<?> command = commandOf(entry);
    Object recorded =
        entry.rejection().isEmpty()
            ? CatalogRequestCodec.decodeReply(command, entry.reply().toByteArray())
            : entry.rejection();
    Object outcome = outcomeOf(command, entry, member);
    if (!outcome.equals(recorded)) {
      return Optional.of(contrast("the outcome", recorded, outcome));
    }
    return entry.image().isEmpty()
        ? Optional.empty()
        : compare(partsOf(entry.image()), partsOf(CommandRecorder.imageOf(member)));
  }

  /** As a client gets it. */
  private static <R> Object outcomeOf(
      CatalogCommand<R> command, RecordedCommand entry, CatalogState member) {
    try {
      R reply = member.apply(command, CatalogTime.exactly(entry.millis()), entry.capacity());
      return CatalogRequestCodec.decodeReply(
          command, CatalogRequestCodec.encodeReply(command, reply));
    } catch (RuntimeException rejection) {
      return rejection.toString();
    }
  }

  private static Optional<String> compare(List<ImagePart> recorded, List<ImagePart> replayed) {
    for (int part = 0; part < Math.min(recorded.size(), replayed.size()); part++) {
      if (!recorded.get(part).equals(replayed.get(part))) {
        return Optional.of(
            contrast(
                "the state's " + recorded.get(part).getKindCase(),
                recorded.get(part),
                replayed.get(part)));
      }
    }
    return recorded.size() == replayed.size()
        ? Optional.empty()
        : Optional.of(contrast("the state's parts", recorded.size(), replayed.size()));
  }

  private static String contrast(String what, Object recorded, Object replayed) {
    return "%s%n--- recorded%n%s%n--- replayed%n%s".formatted(what, recorded, replayed);
  }

  /** Unlike their bytes, messages are equal whatever the order of their maps' entries. */
  private static List<ImagePart> partsOf(ByteString image) throws IOException {
    InputStream stream = image.newInput();
    CatalogFileSignature.require(stream, "this image");
    CodedInputStream in = CodedInputStream.newInstance(stream);
    List<ImagePart> parts = new ArrayList<>();
    while (!in.isAtEnd()) {
      parts.add(ImagePart.parseFrom(in.readBytes()));
    }
    return parts;
  }

  private static CatalogCommand<?> commandOf(RecordedCommand entry) {
    return (CatalogCommand<?>) CatalogRequestCodec.decode(entry.command().toByteArray());
  }
}
