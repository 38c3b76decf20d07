package io.stowage.catalog.raft;

import static io.stowage.catalog.client.Scenario.w;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import com.google.common.io.MoreFiles;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.CodedInputStream;
import io.stowage.catalog.access.Grant;
import io.stowage.catalog.client.Catalog;
import io.stowage.catalog.client.Scenario;
import io.stowage.catalog.codec.Samples;
import io.stowage.catalog.job.Job;
import io.stowage.catalog.job.JobState;
import io.stowage.catalog.node.WorkerState;
import io.stowage.catalog.rejoin.Standing;
import io.stowage.catalog.reply.Admission;
import io.stowage.catalog.request.Command;
import io.stowage.catalog.request.JobCommand;
import io.stowage.catalog.request.Query;
import io.stowage.catalog.request.Request;
import io.stowage.catalog.state.CatalogState;
import io.stowage.catalog.time.CatalogTime;
import io.stowage.model.access.Decree;
import io.stowage.model.access.Privilege;
import io.stowage.model.access.Verifier;
import io.stowage.model.layout.Layout;
import io.stowage.model.layout.Scheme;
import io.stowage.model.table.DataFile;
import io.stowage.model.type.DataType;
import io.stowage.protocol.rpc.Address;
import io.stowage.protocol.rpc.Secrets;
import io.stowage.protocol.rpc.Transport;
import io.stowage.protocol.version.Release;
import io.stowage.protocol.version.VersionWire;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Reads a snapshot and a log as each supported cluster version wrote them. {@code -Drecord} makes
 * the files of a new version. Those of a released one must never be made again: see
 * docs/upgrades.md.
 */
@Timeout(120)
class RecordedLogTest {
  private static final Group GROUP = new Group(new UUID(0, 1), List.of(Address.loopback(1)), 0);
  private static final long NOW = 1_800_000_000_000L;
  private static final Verifier PASSWORD = new Verifier(4096, "salt", "stored", "server");
  private static final Layout HASHED =
      Scenario.partitioned(Scheme.hash(List.of(DataType.BIGINT), 3));

  static IntStream versions() {
    return IntStream.rangeClosed(Release.CURRENT.oldestVersion(), Release.CURRENT.newestVersion());
  }

  @ParameterizedTest
  @MethodSource("versions")
  void aMemberStartsOnTheSnapshotAndTheLog(int version, @TempDir Path folder) throws IOException {
    copy(recorded(version).resolve("raft"), folder);
    try (SoleMember member = new SoleMember(folder)) {
      assertThat(member.topology().clusterVersion()).isEqualTo(version);
      assertThat(member.topology().workers().values())
          .extracting(worker -> worker.spec().machine(), worker -> worker.state())
          .containsExactly(
              tuple("m0", WorkerState.UP),
              tuple("m1", WorkerState.UP),
              tuple("m2", WorkerState.UP));
      verifyWork(member, "in_snapshot");
      verifyWork(member, "in_log");
    }
  }

  /** A field that was removed, renumbered or given another type would change the bytes. */
  @ParameterizedTest
  @MethodSource("versions")
  void everyKindOfCommandIsStillReadAndWrittenAlike(int version) throws IOException {
    var in =
        CodedInputStream.newInstance(Files.readAllBytes(recorded(version).resolve("commands")));
    assertThat(in.isAtEnd()).isFalse();
    while (!in.isAtEnd()) {
      byte[] entry = in.readByteArray();
      assertThat(LogMachine.ENTRY.encode(LogMachine.ENTRY.decode(entry))).isEqualTo(entry);
    }
  }

  private static void doWork(Scenario s, String name) {
    s.writeHashed(name, s.catalog.topology().placement(), HASHED);
    s.write(name + "_loose", w(2), w(0));
    s.cancel(s.start(name + "_cancelled").job());
    s.start(name + "_running", name);
    var privileges = new Decree.Privileges(List.of(Privilege.INSERT), List.of(name), List.of(name));
    for (Decree decree :
        List.of(
            new Decree.CreateUser(name, Optional.of(PASSWORD), false, List.of()),
            new Decree.GrantPrivileges(privileges))) {
      s.catalog.call(new JobCommand.Enact(s.submission("decree", Optional.empty()), decree));
    }
    var keyed = new JobCommand.Submit(s.submission("keyed", Optional.of(name)), Optional.empty());
    s.cancel(((Admission.Recorded) s.catalog.call(keyed)).job().id());
  }

  private static void verifyWork(Catalog catalog, String name) {
    var hashed = catalog.call(new Query.ReadManifest(name)).orElseThrow();
    assertThat(hashed.table().layout()).isEqualTo(HASHED);
    assertThat(hashed.table().fields()).isEqualTo(Scenario.FIELDS);
    assertThat(hashed.files())
        .extracting(DataFile::rows, DataFile::size, DataFile::checksum)
        .containsExactly(tuple(10L, 100L, 0), tuple(10L, 100L, -1), tuple(10L, 100L, -2));
    var loose = catalog.call(new Query.ReadManifest(name + "_loose")).orElseThrow();
    assertThat(loose.files().getFirst().holders()).containsExactlyInAnyOrder(w(0), w(2));
    assertThat(catalog.allJobs())
        .extracting(job -> job.submission().text(), Job::state)
        .contains(
            tuple("write " + name, JobState.DONE),
            tuple("write " + name + "_cancelled", JobState.CANCELLED),
            tuple("write " + name + "_running", JobState.RUNNING));
    assertThat(catalog.call(new Query.ReadUser(name)).orElseThrow().password()).contains(PASSWORD);
    assertThat(catalog.call(new Query.ListGrants()))
        .contains(new Grant(name, name, Privilege.INSERT));
    var again = new Scenario(catalog, 0).submission("keyed", Optional.of(name));
    assertThat(catalog.call(new JobCommand.Submit(again, Optional.empty())))
        .isInstanceOf(Admission.Repeated.class);
  }

  @BeforeAll
  static void recordIfAsked(@TempDir Path scratch) throws IOException {
    int version = Release.CURRENT.newestVersion();
    if (System.getProperty("record") == null || Files.exists(recorded(version))) {
      return;
    }
    CatalogState state = new CatalogState();
    doWork(new Scenario(new Unreplicated(state), 3), "in_snapshot");
    Replica.seed(GROUP, scratch, state.image(), 100);
    try (SoleMember member = new SoleMember(scratch)) {
      doWork(new Scenario(member, 0), "in_log");
    }
    Files.delete(scratch.resolve(GROUP.cluster() + "/in_use.lock"));
    copy(scratch, recorded(version).resolve("raft"));
    try (OutputStream out = Files.newOutputStream(recorded(version).resolve("commands"))) {
      for (LogMachine.Entry entry : Samples.of(LogMachine.Entry.class)) {
        var message = LogMachine.ENTRY.toMessage(entry);
        if (VersionWire.versionOf(message) <= version) {
          message.writeDelimitedTo(out);
        }
      }
    }
  }

  private static Path recorded(int version) {
    return Path.of("src/test/resources/version-" + version);
  }

  private static void copy(Path from, Path to) throws IOException {
    try (Stream<Path> paths = Files.walk(from)) {
      for (Path file : paths.filter(Files::isRegularFile).toList()) {
        Path copy = to.resolve(from.relativize(file));
        MoreFiles.createParentDirectories(copy);
        Files.copy(file, copy);
      }
    }
  }

  private record Unreplicated(CatalogState state) implements Catalog {
    @Override
    public <R> R call(Request<R> request) {
      return switch (request) {
        case Command<R> command -> state.apply(command, CatalogTime.exactly(NOW));
        case Query<R> query -> state.read(query);
      };
    }
  }

  /** Ratis on a folder, as a group of one. */
  private static final class SoleMember implements Catalog, AutoCloseable {
    private final Transport transport = new Transport(Secrets.generate());
    private final Replica replica;

    SoleMember(Path folder) throws IOException {
      replica = new Replica(GROUP, folder, transport, Standing.Voting::new);
      while (replica.currentState().isEmpty()) {
        assertThat(replica.failure()).isEmpty();
        Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(10));
      }
    }

    @Override
    public <R> R call(Request<R> request) {
      return switch (request) {
        case Command<R> command -> replica.apply(command, CatalogTime.exactly(NOW)).orElseThrow();
        case Query<R> query -> replica.currentState().orElseThrow().read(query);
      };
    }

    @Override
    public void close() throws IOException {
      replica.close();
      transport.close();
    }
  }
}
