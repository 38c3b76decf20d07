package io.stowage.coordinator.repair;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.catalog.client.Catalog;
import io.stowage.catalog.client.InMemoryCatalog;
import io.stowage.catalog.job.JobMetrics;
import io.stowage.catalog.job.JobPurpose;
import io.stowage.catalog.job.JobReadWriteSet;
import io.stowage.catalog.job.JobSubmission;
import io.stowage.catalog.job.SubmissionFingerprint;
import io.stowage.catalog.job.TableChange;
import io.stowage.catalog.node.CoordinatorId;
import io.stowage.catalog.node.WorkerSpec;
import io.stowage.catalog.reply.BeginReply;
import io.stowage.catalog.reply.SubmitReply;
import io.stowage.catalog.request.CatalogQuery;
import io.stowage.catalog.request.JobCatalogCommand;
import io.stowage.catalog.request.MembershipCatalogCommand;
import io.stowage.catalog.request.ReplicaCatalogCommand;
import io.stowage.catalog.request.ReplicaReport;
import io.stowage.coordinator.membership.WorkerLoadMonitor;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.layout.Layout;
import io.stowage.model.layout.RoutingInterval;
import io.stowage.model.layout.TablePartitioning;
import io.stowage.model.table.DataFile;
import io.stowage.model.table.Field;
import io.stowage.model.table.FileId;
import io.stowage.model.table.TableVersionAssumption;
import io.stowage.model.table.WorkerId;
import io.stowage.model.type.DataType;
import io.stowage.protocol.engine.TaskFault;
import io.stowage.protocol.link.NetworkLinkLoad;
import io.stowage.protocol.link.WorkerApi;
import io.stowage.protocol.link.WorkerLoad;
import io.stowage.protocol.rpc.NodeAddress;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Rounds of repair over a real catalog, and workers that answer at once as the test says. */
class RepairAroundFaultsTest {
  private static final TableChange.TableContents EMPTY =
      TableChange.TableContents.empty(
          List.of(new Field("n", DataType.BIGINT)),
          new Layout(new TablePartitioning.Unpartitioned(1), List.of()));

  private final Set<WorkerId> damaged = new HashSet<>();
  private final Set<FileId> damagedEverywhere = new HashSet<>();
  private final Set<WorkerId> silent = new HashSet<>();
  private final Set<WorkerId> full = new HashSet<>();
  private final Set<WorkerId> stalled = new HashSet<>();
  private final CompletableFuture<Boolean> stallEnded = new CompletableFuture<>();
  private final WorkerLoadMonitor load = new WorkerLoadMonitor();
  private Catalog catalog;
  private ReplicaRepairer repairer;
  private CoordinatorId coordinator;
  private Runnable whileVerifying = () -> {};
  private int tokens;

  @BeforeEach
  void start() {

    catalog = new InMemoryCatalog(InstantSource.system());
    repairer =
        new ReplicaRepairer(
            catalog,
            this::worker,
            load,
            RepairSettings.of(Duration.ofHours(1)),
            () -> Duration.ZERO);
    coordinator =
        catalog.call(
            new MembershipCatalogCommand.RegisterCoordinator(
                "c", NodeAddress.loopback(1), "m", "c"));
    for (int i = 0; i < 5; i++) {
      catalog.call(new MembershipCatalogCommand.ReportInventory(w(i), register(i), List.of()));
    }
  }

  /** Starts a new incarnation, which does not serve until it has reported its files. */
  private long register(int i) {
    var spec = new WorkerSpec(w(i), NodeAddress.loopback(2 + i), "m" + i, "", 1, 1 << 30);
    return catalog
        .call(new MembershipCatalogCommand.RegisterWorker(spec, "t" + ++tokens))
        .incarnation();
  }

  @Test
  void noGoodCopyIsGivenUpForADamagedOne() {
    write(w(0), w(1), w(2), w(3), w(4));
    damaged.addAll(List.of(w(0), w(1)));
    rounds(3);
    assertThat(holders()).containsExactly(w(2), w(3), w(4));
  }

  @Test
  void noCopyIsGivenUpUntilAllThatRemainHaveBeenRead() {
    write(w(0), w(1), w(2), w(3));
    silent.add(w(1));
    rounds(3);
    assertThat(holders()).hasSize(4);
    silent.clear();
    rounds(1);
    assertThat(holders()).containsExactly(w(0), w(1), w(2));
  }

  /** Any of them may be readable again in a minute, and the one that is left may not be. */
  @ParameterizedTest
  @ValueSource(ints = {2, 3, 4})
  void noReplicaIsGivenUpWhileNoHolderCanReadTheFile(int copies) {
    WorkerId[] all = IntStream.range(0, copies).mapToObj(i -> w(i)).toArray(WorkerId[]::new);
    write(all);
    damaged.addAll(List.of(all));
    scrub();
    rounds(3);
    assertThat(holders()).containsExactly(all);
  }

  @Test
  void aDamagedReplicaIsGivenUpOnceAnotherHasBeenRead() {
    write(w(0), w(1), w(2));
    damaged.addAll(List.of(w(0), w(1)));
    silent.add(w(2));
    scrub();
    assertThat(holders()).hasSize(3);
    silent.clear();
    scrub();
    assertThat(holders()).containsExactly(w(2));
  }

  /** The one that returns may be damaged for good, and the other readable again in a minute. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void theLastReplicaIsNotGivenUpForAHolderThatReturnsWhileItIsRead(boolean byScrubber) {
    write(w(0), w(1));
    damaged.addAll(List.of(w(0), w(1)));
    long incarnation = register(1);
    whileVerifying =
        () ->
            catalog.call(
                new MembershipCatalogCommand.ReportInventory(
                    w(1), incarnation, List.of(file().id())));
    if (byScrubber) {
      scrub();
    } else {
      rounds(1);
    }
    assertThat(catalog.topology().serves(w(1))).isTrue();
    assertThat(holders()).containsExactlyInAnyOrder(w(0), w(1));
  }

  /** A replica that has been given up stays on its disk for a while, and can still be read. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void noReplicaIsGivenUpForOneThatHasBeenGivenUpItself(boolean byScrubber) {
    write(w(0), w(1), w(2), w(3));
    damaged.addAll(List.of(w(0), w(2), w(3)));
    long incarnation = catalog.topology().worker(w(1)).orElseThrow().incarnation();
    var other = new ReplicaReport(w(1), incarnation, incarnation, List.of(file().id()));
    whileVerifying =
        () -> catalog.call(new ReplicaCatalogCommand.DropDamagedReplicas(List.of(other)));
    if (byScrubber) {
      scrub();
    } else {
      rounds(1);
    }
    assertThat(holders()).containsExactly(w(0), w(2), w(3));
  }

  /** Each of two disks fails its own reads, and works when it is asked to vouch for the other. */
  @Test
  void noTwoReplicasAreGivenUpForEachOtherInOneStep() {

    write(w(0), w(1), w(2));
    AtomicInteger reads = new AtomicInteger();
    whileVerifying =
        () -> {
          damaged.addAll(List.of(w(0), w(1), w(2)));
          if (Set.of(2, 5).contains(reads.incrementAndGet())) {
            damaged.clear();
          }
        };
    scrub();
    assertThat(holders()).containsExactly(w(1), w(2));
  }

  @Test
  void noReplicaIsGivenUpForOneThatRepairHasGivenUp() {

    write(w(0), w(1), w(2), w(3));
    whileVerifying =
        () -> {
          whileVerifying = () -> {};
          damaged.add(w(1));
          rounds(1);
          damaged.remove(w(1));
          damaged.addAll(List.of(w(0), w(2), w(3)));
        };
    scrub();
    assertThat(holders()).containsExactly(w(0), w(2), w(3));

    damaged.remove(w(0));
    scrub();
    assertThat(holders()).containsExactly(w(0));
  }

  @Test
  void theLastReplicaOfASecondLayoutIsGivenUp() {
    write(w(0), w(1), w(2));
    long version =
        catalog.call(new CatalogQuery.ReadManifest("t")).orElseThrow().table().layoutVersion();
    var table = new TableVersionAssumption("t", version, OptionalLong.empty(), Map.of());
    commit(
        JobReadWriteSet.forMaintenance(table, JobPurpose.SECOND_LAYOUT),
        new TableChange.BuildLayout(
            "l", OptionalLong.empty(), List.of(0), List.of(), false, EMPTY, Optional.empty()),
        w(3),
        w(4));
    var _ = register(4);
    damaged.add(w(3));
    scrub();
    assertThat(catalog.call(new CatalogQuery.CountReplicasByWorker())).doesNotContainKey(w(3));
  }

  /** Each holder gives up its read, and can then vouch for the file when the others ask. */
  @Test
  void noReplicaIsGivenUpAfterAllDisksHaveStalledTogether() {
    write(w(0), w(1), w(2));
    stalled.addAll(holders());
    scrub();
    assertThat(holders()).containsExactly(w(0), w(1), w(2));
  }

  /** They would use up the bandwidth of each round, or fill its list. */
  @ParameterizedTest
  @CsvSource({"1, 100000000", "2500, 100"})
  void filesThatNoHolderCanReadHoldUpNoOthers(int count, long size) {
    commit(
        new JobReadWriteSet(List.of(), Optional.of("t")),
        new TableChange.Create(EMPTY),
        count + 1,
        size,
        w(0),
        w(1));
    files().subList(0, count).forEach(file -> damagedEverywhere.add(file.id()));
    rounds(10);
    assertThat(files().getLast().holders()).hasSize(3);
    damagedEverywhere.clear();
    rounds(5);
    assertThat(files()).allMatch(file -> file.holders().size() == 3);
  }

  @ParameterizedTest
  @CsvSource({"1, 100000000", "2500, 100"})
  void filesThatNoHolderCanReadHoldUpNoRemovalOfSurplus(int count, long size) {
    commit(
        new JobReadWriteSet(List.of(), Optional.of("t")),
        new TableChange.Create(EMPTY),
        count + 1,
        size,
        w(0),
        w(1),
        w(2),
        w(3));
    files().subList(0, count).forEach(file -> damagedEverywhere.add(file.id()));
    rounds(10);
    assertThat(files().getLast().holders()).hasSize(3);
    assertThat(files().subList(0, count)).allMatch(file -> file.holders().size() == 4);
    damagedEverywhere.clear();
    rounds(5);
    assertThat(files()).allMatch(file -> file.holders().size() == 3);
  }

  @Test
  void aThirdCopyGoesElsewhereWhileItsTargetCannotWrite() {
    write(w(0), w(1));
    full.addAll(catalog.call(new CatalogQuery.FindRepairs(1)).repairs().getFirst().targets());
    rounds(3);
    assertThat(holders()).hasSize(3).doesNotContainAnyElementsOf(full);
  }

  @ParameterizedTest
  @CsvSource({"30, 2", "61, 3"})
  void aCoordinatorThatHasJustStartedKnowsHowLongAThirdCopyHasWaited(int minutes, int copies) {
    write(w(0), w(1));
    IntStream.range(0, 5).forEach(i -> load.report(w(i), WorkerLoad.of(new NetworkLinkLoad(1))));
    var _ = repairer.round(catalog.topology(), Instant.now().plus(Duration.ofMinutes(minutes)));
    assertThat(holders()).hasSize(copies);
  }

  @Test
  void noFixedRateHoldsFastLinksBack() {
    commit(
        new JobReadWriteSet(List.of(), Optional.of("t")),
        new TableChange.Create(EMPTY),
        20,
        100_000_000,
        w(0),
        w(1));
    rounds(1);

    assertThat(files()).allMatch(file -> file.holders().size() == 3);
  }

  private void scrub() {
    var _ = repairer.newScrubber().step(catalog.topology());
  }

  private void rounds(int count) {
    for (int i = 0; i < count; i++) {
      var _ = repairer.round(catalog.topology(), Instant.now());
    }
  }

  private List<WorkerId> holders() {
    return file().holders();
  }

  private DataFile file() {
    return files().getFirst();
  }

  private List<DataFile> files() {
    return catalog.call(new CatalogQuery.ReadManifest("t")).orElseThrow().files();
  }

  private void write(WorkerId... holders) {
    commit(
        new JobReadWriteSet(List.of(), Optional.of("t")), new TableChange.Create(EMPTY), holders);
  }

  /** Commits the change with one file. */
  private void commit(JobReadWriteSet plan, TableChange empty, WorkerId... holders) {
    commit(plan, empty, 1, 100, holders);
  }

  private void commit(
      JobReadWriteSet plan, TableChange empty, int files, long size, WorkerId... holders) {
    var submission =
        new JobSubmission(
            "job " + ++tokens,
            coordinator,
            Optional.empty(),
            SubmissionFingerprint.NONE,
            "admin",
            0,
            "write",
            List.of(),
            false,
            Map.of(),
            Optional.empty(),
            Optional.empty());
    var recorded =
        (SubmitReply.Recorded)
            catalog.call(new JobCatalogCommand.Submit(submission, Optional.of(plan)));
    long attempt = ((BeginReply.Begun) recorded.beginReply().orElseThrow()).attempt();
    TableChange change =
        empty.withFiles(
            IntStream.range(0, files)
                .mapToObj(
                    task ->
                        new DataFile(
                            new FileId(attempt, task, 0),
                            RoutingInterval.ALL,
                            0,
                            1,
                            size,
                            0,
                            List.of(holders)))
                .toList());
    catalog.call(
        new JobCatalogCommand.Commit(
            recorded.job().id(), attempt, change, Map.of(), JobMetrics.NONE));
  }

  private WorkerApi worker(WorkerId self) {
    return (WorkerApi)
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {WorkerApi.class},
            (_, method, arguments) -> {
              if (silent.contains(self)) {
                return CompletableFuture.failedFuture(
                    new StowageException(SqlState.CONNECTION_FAILURE, "no answer"));
              }
              if (method.getName().equals("verify")) {
                whileVerifying.run();
              }
              List<FileId> ids =
                  ((List<?>) arguments[0]).stream().map(each -> ((DataFile) each).id()).toList();
              FileId first = ids.getFirst();
              List<FileId> bad =
                  ids.stream()
                      .filter(id -> damaged.contains(self) || damagedEverywhere.contains(id))
                      .toList();
              if (stalled.remove(self)) {
                if (stalled.isEmpty()) {
                  stallEnded.complete(true);
                }
                return stallEnded.thenApply(_ -> List.of(first));
              }
              if (method.getName().equals("copy") && !bad.isEmpty()) {
                return CompletableFuture.completedFuture(
                    Optional.of(new TaskFault.BadReplica(bad.getFirst(), "unreadable")));
              }
              return CompletableFuture.completedFuture(
                  method.getName().equals("verify")
                      ? bad
                      : Optional.of(new TaskFault.Declined(SqlState.DISK_FULL, "full"))
                          .filter(_ -> full.contains((WorkerId) arguments[1])));
            });
  }

  private static WorkerId w(int number) {
    return new WorkerId("w" + number);
  }
}
