package io.stowage.catalog.raft;

import static io.stowage.catalog.client.CatalogTestDriver.w;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import com.google.common.io.MoreFiles;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.CodedInputStream;
import io.stowage.catalog.access.TableGrant;
import io.stowage.catalog.client.Catalog;
import io.stowage.catalog.client.CatalogTestDriver;
import io.stowage.catalog.codec.SampleRecordGenerator;
import io.stowage.catalog.job.JobRecord;
import io.stowage.catalog.job.JobState;
import io.stowage.catalog.node.WorkerState;
import io.stowage.catalog.placement.ClusterPlacement;
import io.stowage.catalog.rejoin.RejoinStatus;
import io.stowage.catalog.reply.SubmitReply;
import io.stowage.catalog.request.CatalogCommand;
import io.stowage.catalog.request.CatalogQuery;
import io.stowage.catalog.request.CatalogRead;
import io.stowage.catalog.request.CatalogRequest;
import io.stowage.catalog.request.JobCatalogCommand;
import io.stowage.catalog.request.MembershipCatalogCommand;
import io.stowage.catalog.state.CatalogState;
import io.stowage.catalog.time.CatalogTime;
import io.stowage.model.access.AccessCommand;
import io.stowage.model.access.Privilege;
import io.stowage.model.access.ScramVerifier;
import io.stowage.model.layout.Layout;
import io.stowage.model.layout.Scheme;
import io.stowage.model.table.DataFile;
import io.stowage.model.table.TableManifest;
import io.stowage.model.table.TablePart;
import io.stowage.model.type.DataType;
import io.stowage.model.type.Value;
import io.stowage.protocol.rpc.ClusterSecrets;
import io.stowage.protocol.rpc.NodeAddress;
import io.stowage.protocol.rpc.RpcTransport;
import io.stowage.protocol.version.SoftwareRelease;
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
import org.junit.jupiter.api.Test;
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
class StoredLogCompatibilityTest {
  private static final CatalogRaftGroup GROUP =
      new CatalogRaftGroup(new UUID(0, 1), List.of(NodeAddress.loopback(1)), 0);
  private static final int LAST_RELEASED_VERSION = 8;
  private static final long NOW = 1_800_000_000_000L;
  private static final ScramVerifier PASSWORD = new ScramVerifier(4096, "salt", "stored", "server");
  private static final Layout HASHED =
      CatalogTestDriver.partitioned(Scheme.hash(List.of(DataType.BIGINT), 3));

  static IntStream versions() {
    return IntStream.rangeClosed(1, LAST_RELEASED_VERSION);
  }

  @ParameterizedTest
  @MethodSource("versions")
  void aMemberStartsOnTheSnapshotAndTheLog(int version, @TempDir Path folder) throws IOException {
    copy(recorded(version).resolve("raft"), folder);
    try (SoleMember member = new SoleMember(folder)) {
      assertThat(member.topology().clusterVersion()).isEqualTo(version);
      member.call(
          new MembershipCatalogCommand.MigrateCluster(
              SoftwareRelease.CURRENT.newestVersion(), List.of()));
      assertThat(member.topology().workers().values())
          .extracting(worker -> worker.spec().machine(), worker -> worker.state())
          .containsExactly(
              tuple("m0", WorkerState.UP),
              tuple("m1", WorkerState.UP),
              tuple("m2", WorkerState.UP));
      verifyWork(member, "in_snapshot");
      verifyWork(member, "in_log");
      if (version >= 3) {
        verifyLaggingLayout(member, "in_snapshot_lagging");
        verifyLaggingLayout(member, "in_log_lagging");
      }
    }
  }

  /** Without rejoining, nothing but the restored term keeps the log's terms from falling. */
  @Test
  void aMemberWithAnEmptiedTermFileIsElectedInATermAboveItsLog(@TempDir Path folder)
      throws IOException {
    copy(recorded(1).resolve("raft"), folder);
    long lastTerm = 0;
    for (int start = 0; start < 3; start++) {
      try (SoleMember member = new SoleMember(folder)) {
        assertThat(member.replica.term()).isGreaterThan(lastTerm);
        lastTerm = member.replica.logEnd().term();
      }
      Files.writeString(folder.resolve(GROUP.cluster() + "/current/raft-meta"), "");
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
      assertThat(RatisStateMachine.ENTRY.encode(RatisStateMachine.ENTRY.decode(entry)))
          .isEqualTo(entry);
    }
  }

  private static void doWork(CatalogTestDriver s, String name) {
    s.writeHashed(name, s.catalog.topology().placement(), HASHED);
    ClusterPlacement placement = s.catalog.topology().placement();
    s.writeHashed(name + "_lagging", placement, HASHED);
    s.addLayout(name + "_lagging", "second", placement);
    s.appendHashed(name + "_lagging", placement);
    s.addLayout(name, "second", placement);
    s.write(name + "_loose", w(2), w(0));
    s.cancel(s.start(name + "_cancelled").job());
    s.start(name + "_running", name);
    var privileges =
        new AccessCommand.Privileges(List.of(Privilege.INSERT), List.of(name), List.of(name));
    for (AccessCommand accessCommand :
        List.of(
            new AccessCommand.CreateUser(name, Optional.of(PASSWORD), false, List.of()),
            new AccessCommand.GrantPrivileges(privileges))) {
      s.catalog.call(
          new JobCatalogCommand.RunAccessCommand(
              s.submission("decree", Optional.empty()), accessCommand));
    }
    var keyed =
        new JobCatalogCommand.Submit(s.submission("keyed", Optional.of(name)), Optional.empty());
    s.cancel(((SubmitReply.Recorded) s.catalog.call(keyed)).job().id());
  }

  private static void verifyLaggingLayout(Catalog catalog, String name) {
    TableManifest manifest = catalog.call(new CatalogQuery.ReadManifest(name)).orElseThrow();
    assertThat(manifest.table().secondLayout("second").omittedKeys()).containsExactly(Value.NULL);
    assertThat(manifest.part(new TablePart.InLayout("second")).files())
        .hasSize(3)
        .doesNotContainAnyElementsOf(manifest.files());
    long appendedBy = manifest.files().getLast().id().attempt();
    assertThat(manifest.part(new TablePart.Remainder("second")).files())
        .extracting(file -> file.id().attempt())
        .containsExactly(appendedBy, appendedBy, appendedBy);
  }

  private static void verifyWork(Catalog catalog, String name) {
    var hashed = catalog.call(new CatalogQuery.ReadManifest(name)).orElseThrow();
    assertThat(hashed.table().layout()).isEqualTo(HASHED);
    assertThat(hashed.table().fields()).isEqualTo(CatalogTestDriver.FIELDS);
    assertThat(hashed.files())
        .extracting(DataFile::rows, DataFile::size, DataFile::checksum)
        .containsExactly(tuple(10L, 100L, 0), tuple(10L, 100L, -1), tuple(10L, 100L, -2));
    var loose = catalog.call(new CatalogQuery.ReadManifest(name + "_loose")).orElseThrow();
    assertThat(loose.files().getFirst().holders()).containsExactlyInAnyOrder(w(0), w(2));
    assertThat(catalog.allJobs())
        .extracting(job -> job.submission().text(), JobRecord::state)
        .contains(
            tuple("write " + name, JobState.DONE),
            tuple("write " + name + "_cancelled", JobState.CANCELLED),
            tuple("write " + name + "_running", JobState.RUNNING));
    assertThat(catalog.call(new CatalogQuery.ReadUser(name)).orElseThrow().password())
        .contains(PASSWORD);
    assertThat(catalog.call(new CatalogQuery.ListGrants()))
        .contains(new TableGrant(name, name, Privilege.INSERT));
    var again = new CatalogTestDriver(catalog, 0).submission("keyed", Optional.of(name));
    assertThat(catalog.call(new JobCatalogCommand.Submit(again, Optional.empty())))
        .isInstanceOf(SubmitReply.Repeated.class);
  }

  @BeforeAll
  static void recordIfAsked(@TempDir Path scratch) throws IOException {
    int version = SoftwareRelease.CURRENT.newestVersion();
    if (System.getProperty("record") == null || Files.exists(recorded(version))) {
      return;
    }
    CatalogState state = new CatalogState();
    doWork(new CatalogTestDriver(new Unreplicated(state), 3), "in_snapshot");
    RaftReplica.seed(GROUP, scratch, state.image(), 100);
    try (SoleMember member = new SoleMember(scratch)) {
      doWork(new CatalogTestDriver(member, 0), "in_log");
    }
    Files.delete(scratch.resolve(GROUP.cluster() + "/in_use.lock"));
    copy(scratch, recorded(version).resolve("raft"));
    try (OutputStream out = Files.newOutputStream(recorded(version).resolve("commands"))) {
      for (RatisStateMachine.CommandLogEntry entry :
          SampleRecordGenerator.of(RatisStateMachine.CommandLogEntry.class)) {
        RatisStateMachine.ENTRY.toMessage(entry).writeDelimitedTo(out);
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
    public <R> R call(CatalogRequest<R> request) {
      return switch (request) {
        case CatalogCommand<R> command -> state.apply(command, CatalogTime.exactly(NOW));
        case CatalogRead<R> query -> state.read(query);
      };
    }
  }

  /** Ratis on a folder, as a group of one. */
  private static final class SoleMember implements Catalog, AutoCloseable {
    private final RpcTransport transport = new RpcTransport(ClusterSecrets.generate());
    private final RaftReplica replica;

    SoleMember(Path folder) throws IOException {
      replica = new RaftReplica(GROUP, folder, transport, RejoinStatus.Voting::new);
      while (replica.currentState().isEmpty()) {
        assertThat(replica.failure()).isEmpty();
        Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(10));
      }
    }

    @Override
    public <R> R call(CatalogRequest<R> request) {
      return switch (request) {
        case CatalogCommand<R> command ->
            replica.apply(command, CatalogTime.exactly(NOW)).orElseThrow();
        case CatalogRead<R> query -> replica.currentState().orElseThrow().read(query);
      };
    }

    @Override
    public void close() throws IOException {
      replica.close();
      transport.close();
    }
  }
}
