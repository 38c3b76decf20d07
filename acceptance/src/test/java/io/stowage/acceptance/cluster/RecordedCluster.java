package io.stowage.acceptance.cluster;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.hash.Hashing;
import com.google.common.io.MoreFiles;
import io.stowage.protocol.rpc.FreePortAllocator;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The folder of a stopped cluster of a released version, with its backup and its answers, as {@code
 * scripts/record-cluster/record} saved it. A recording never changes.
 */
record RecordedCluster(int version) {
  private static final ObjectMapper JSON = new ObjectMapper();
  private static final Pattern PORT = Pattern.compile("(?<=[pP]ort\" : |127\\.0\\.0\\.1:)\\d{5}");

  /** An option of {@code up} that changes nothing. */
  static final String AS_RECORDED = "--worker-cores=1";

  static final List<String> MEMBERS = List.of("catalog-0", "catalog-1", "catalog-2");

  /** What the release answered to a user: columns and rows as text, or else a SQLSTATE. */
  record Answer(
      String user,
      String sql,
      @Nullable List<String> columns,
      @Nullable List<List<@Nullable String>> rows,
      @Nullable String error) {}

  record Answers(
      Map<String, Answer> tables,
      Map<String, Answer> views,
      List<Answer> queries,
      Map<String, String> keyedWrites) {
    /** A backup of the catalog has no kept versions. */
    Answers withoutHistory() {
      Pattern past = Pattern.compile("table_history|AS OF");
      return new Answers(
          tables,
          views,
          queries.stream().filter(query -> !past.matcher(query.sql()).find()).toList(),
          keyedWrites);
    }
  }

  /** What every later release must answer. */
  Answers answersIn(Path folder) throws IOException {
    Answers recorded = JSON.readValue(folder.resolve("answers.json").toFile(), Answers.class);
    if (version == 4) {
      // Version 5 corrected date_trunc of a DATE, which these views call, to a TIMESTAMPTZ.
      for (String view : List.of("early.months", "late.months")) {
        String former = JSON.writeValueAsString(recorded.views().get(view));
        recorded
            .views()
            .put(view, JSON.readValue(former.replace("00:00:00", "00:00:00+00"), Answer.class));
      }
    }
    return recorded;
  }

  void unpack(Path folder) {
    try {
      Path archive =
          Path.of("src/test/resources/recorded-clusters/version-%d.tar.gz".formatted(version));
      ExternalProcessRun.run(
              "tar",
              "-xzmf",
              archive.toAbsolutePath(),
              "--no-same-owner",
              "-C",
              Files.createDirectories(folder))
          .succeeded();
      moveToFreePorts(folder);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Leaves the workers' folders, and a catalog that is restored from the backup. */
  void unpackAndRestore(Path folder) {
    unpack(folder);
    restore(folder, folder.resolve("backup"));
  }

  static void restore(Path folder, Path backup) {
    try {
      for (String member : MEMBERS) {
        MoreFiles.deleteRecursively(folder.resolve(member));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    ExternalProcessRun.run(
            ExternalProcessRun.STOWAGE, "catalog", "restore", backup, "--dir", folder)
        .succeeded();
  }

  /** A member's card has all members' addresses after a checksum, and their order must stay. */
  private static void moveToFreePorts(Path folder) throws IOException {
    Path config = folder.resolve("cluster.json");
    List<String> recorded =
        PORT.matcher(Files.readString(config)).results().map(it -> it.group()).sorted().toList();
    int[] free =
        IntStream.generate(new FreePortAllocator(IntStream.empty()))
            .limit(recorded.size())
            .sorted()
            .toArray();
    UnaryOperator<String> move =
        text -> PORT.matcher(text).replaceAll(it -> "" + free[recorded.indexOf(it.group())]);
    Files.writeString(config, move.apply(Files.readString(config)));
    for (String member : MEMBERS) {
      Path card = folder.resolve(member).resolve("card");
      byte[] body =
          move.apply(Files.readString(card, ISO_8859_1).substring(Integer.BYTES))
              .getBytes(ISO_8859_1);
      int checksum = Hashing.crc32c().hashBytes(body).asInt();
      Files.write(
          card,
          ByteBuffer.allocate(Integer.BYTES + body.length).putInt(checksum).put(body).array());
    }
  }
}
