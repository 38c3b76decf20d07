package io.stowage.coordinator.membership;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.catalog.client.Catalog;
import io.stowage.catalog.client.InMemoryCatalog;
import io.stowage.catalog.node.CoordinatorId;
import io.stowage.catalog.node.RegisteredCoordinator;
import io.stowage.catalog.request.MembershipCatalogCommand;
import io.stowage.model.table.FileIdRange;
import io.stowage.model.table.WorkerId;
import io.stowage.protocol.link.CoordinatorApi.WorkerIncarnation;
import io.stowage.protocol.link.CoordinatorApi.WorkerRegistration;
import io.stowage.protocol.link.CordonState;
import io.stowage.protocol.link.WorkerLoad;
import io.stowage.protocol.rpc.NodeAddress;
import io.stowage.protocol.rpc.RpcTransport.KnockAnswer;
import io.stowage.protocol.version.SoftwareRelease;
import io.stowage.protocol.wire.MembershipMessageCodec;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Two coordinators and three workers, with the test's clock and the test's choice of who hears
 * whom.
 */
class MembershipServiceTest {
  private final Catalog catalog = new InMemoryCatalog(InstantSource.fixed(Instant.EPOCH));
  private final Map<NodeAddress, MembershipService> reachable = new HashMap<>();
  private Duration now = Duration.ZERO;
  private KnockAnswer ports = KnockAnswer.NONE;
  private final ClusterView viewOfA = view("a", 1);
  private final ClusterView viewOfB = view("b", 2);
  private final MembershipService a = registrar(viewOfA, 1);
  private final MembershipService b = registrar(viewOfB, 2);
  private final List<WorkerIncarnation> workers =
      IntStream.range(0, 3).mapToObj(this::join).toList();

  private ClusterView view(String name, int port) {
    return new ClusterView(
        catalog,
        () ->
            new MembershipCatalogCommand.RegisterCoordinator(
                name, NodeAddress.loopback(port), "m", UUID.randomUUID().toString()),
        _ -> {});
  }

  private MembershipService registrar(ClusterView view, int port) {
    ClusterView none = view("nobody", 0);
    MembershipService unanswering = new MembershipService(catalog, none, _ -> a, () -> now);
    MembershipService membershipService =
        new MembershipService(
            catalog, view, at -> reachable.getOrDefault(at, unanswering), () -> now);
    membershipService.refreshTopology();
    reachable.put(NodeAddress.loopback(port), membershipService);
    return membershipService;
  }

  private WorkerIncarnation join(int number) {
    WorkerIncarnation member =
        a.register(
            new WorkerRegistration(
                new WorkerId("w" + number),
                NodeAddress.loopback(9),
                "m" + number,
                "",
                1,
                1,
                UUID.randomUUID().toString(),
                SoftwareRelease.CURRENT,
                Optional.empty(),
                "",
                List.of(),
                0));
    assertThat(a.reportInventory(member, FileIdRange.ALL, List.of()).current()).isTrue();
    return member;
  }

  private void pass(int seconds, List<MembershipService> awake, Runnable heartbeats) {
    for (int i = 0; i < seconds; i++) {
      now = now.plusSeconds(1);
      awake.forEach(MembershipService::refreshTopology);
      heartbeats.run();
      awake.forEach(it -> it.knockAtUnheardWorkers(_ -> CompletableFuture.completedFuture(ports)));
      awake.forEach(membershipService -> membershipService.declareSilentNodesDead(Runnable::run));
    }
  }

  private static void beat(MembershipService to, List<WorkerIncarnation> from) {
    from.forEach(member -> to.heartbeat(member, List.of(), WorkerLoad.IDLE));
  }

  private List<Boolean> serving() {
    return workers.stream().map(member -> catalog.topology().serves(member.worker())).toList();
  }

  /** Lets {@code a} tick for so long, while these workers send it their heartbeats. */
  private void tick(int seconds, List<WorkerIncarnation> beating) {
    a.refreshTopology();
    for (int i = 0; i < seconds; i++) {
      beat(a, beating);
      IntStream.range(0, 4).forEach(_ -> a.judgeSilence());
    }
  }

  private List<String> health() {
    return workers.stream().map(member -> conditionOf(member).label()).toList();
  }

  private WorkerCondition conditionOf(WorkerIncarnation member) {
    return a.loadMonitor().condition(catalog.topology().worker(member.worker()).orElseThrow());
  }

  private void announce(WorkerIncarnation member, CordonState cordon) {
    a.heartbeat(member, List.of(), WorkerLoad.IDLE.with(cordon));
  }

  @Test
  void aWorkerThatJobsCannotUseLagsForEverybodyButMostNeverDo() {
    for (WorkerIncarnation member : workers) {
      a.loadMonitor().reportUnreachable(member.worker(), member.incarnation(), 1);
      a.loadMonitor().reportUnreachable(member.worker(), member.incarnation(), 2);
    }
    tick(1, workers);

    var lagging =
        workers.stream().map(WorkerIncarnation::worker).filter(a.loadMonitor()::isLagging).toList();
    assertThat(lagging).isNotEmpty().hasSize((workers.size() - 1) / 2);
    assertThat(health()).filteredOn("avoided"::equals).hasSameSizeAs(lagging);
    assertThat(a.heartbeat(workers.getLast(), List.of(), WorkerLoad.IDLE).slowWorkers())
        .isEqualTo(lagging);
  }

  @Test
  void aWorkerIsSilentWhileItsHeartbeatIsOverdueAndTheCatalogHearsNothingOfIt() {
    long version = catalog.topology().version();
    tick(1, workers);
    IntStream.range(0, 2).forEach(_ -> a.judgeSilence());
    assertThat(health()).containsOnly("quick");

    beat(a, workers.subList(0, 2));
    a.judgeSilence();
    assertThat(health()).containsExactly("quick", "quick", "silent");
    assertThat(a.loadMonitor().isSilent(workers.get(2).worker())).isTrue();
    beat(a, workers);
    assertThat(health()).containsOnly("quick");
    assertThat(catalog.topology().version()).isEqualTo(version);
  }

  @Test
  void theReplyToAHeartbeatNamesTheSilentWorkersUntilTheyReturn() {
    tick(3, workers.subList(0, 2));
    var reply = a.heartbeat(workers.getFirst(), List.of(), WorkerLoad.IDLE);
    assertThat(MembershipMessageCodec.decode(MembershipMessageCodec.encode(reply)).silentWorkers())
        .containsExactly(workers.get(2).worker());
    assertThat(a.heartbeat(workers.get(2), List.of(), WorkerLoad.IDLE).silentWorkers()).isEmpty();
  }

  @Test
  void aShortSilenceMayBeCongestionUnlessThePortAnswersAtOnce() {
    WorkerId unheard = workers.get(2).worker();
    WorkerHealthTracker tracker = a.loadMonitor().healthTracker();
    tick(2, workers.subList(0, 2));
    tracker.knocked(unheard, KnockAnswer.ACCEPTED, Duration.ofMillis(600));
    assertThat(a.loadMonitor().mayOnlyBeCongested(unheard)).isTrue();
    tracker.knocked(unheard, KnockAnswer.ACCEPTED, Duration.ofMillis(1));
    assertThat(a.loadMonitor().mayOnlyBeCongested(unheard)).isFalse();

    beat(a, workers);
    tick(2, workers.subList(0, 2));
    assertThat(a.loadMonitor().mayOnlyBeCongested(unheard)).isTrue();
    tick(3, workers.subList(0, 2));
    assertThat(a.loadMonitor().mayOnlyBeCongested(unheard)).isFalse();
    assertThat(a.loadMonitor().isSilent(unheard)).isTrue();
  }

  @Test
  void nobodyIsSilentWhileMostAreOverdue() {
    tick(4, workers.subList(0, 1));
    assertThat(health()).containsOnly("quick");
  }

  @Test
  void aWorkerThatOnlyOtherCoordinatorsHearIsNotSilentForEver() {
    tick(24, workers.subList(0, 2));
    assertThat(health()).containsOnly("quick");
  }

  @Test
  void aRestartEndsASilenceAtOnce() {
    tick(3, workers.subList(0, 2));
    join(2);
    assertThat(health()).containsOnly("quick");
  }

  @Test
  void aLateHeartbeatDoesNotUndoAChangeOfTheCordon() {
    CordonState cordoned = CordonState.NONE.changedTo(CordonState.Kind.CORDONED);
    announce(workers.getFirst(), cordoned);
    beat(a, workers);
    assertThat(health()).containsExactly("cordoned", "quick", "quick");
    announce(workers.getFirst(), cordoned.changedTo(CordonState.Kind.NONE));
    announce(workers.getFirst(), cordoned);
    assertThat(health()).containsOnly("quick");
  }

  @Test
  void anAnnouncedStopIsRememberedUntilTheNextProcessRegisters() {
    WorkerIncarnation stopped = workers.get(2);
    CordonState stopping = CordonState.NONE.changedTo(CordonState.Kind.STOPPING);
    announce(stopped, stopping);
    pass(8, List.of(a, b), () -> beat(a, workers.subList(0, 2)));
    tick(1, workers.subList(0, 2));
    assertThat(serving()).containsExactly(true, true, false);
    assertThat(a.loadMonitor().isCordoned(stopped.worker())).isTrue();
    join(2);
    announce(stopped, stopping);
    assertThat(health()).containsOnly("quick");
  }

  @Test
  void aCoordinatorThatRefusesConnectionsIsDeadOnceNoWorkerVouchesForIt() {
    List<Long> reached = List.of(viewOfB.self().incarnation());
    pass(3, List.of(a), () -> workers.forEach(it -> a.heartbeat(it, reached, WorkerLoad.IDLE)));
    a.declareEndedCoordinatorsDead(_ -> true);
    pass(2, List.of(a), () -> beat(a, workers));
    a.declareEndedCoordinatorsDead(_ -> false);
    assertThat(catalog.topology().coordinators()).allMatch(RegisteredCoordinator::alive);
    a.declareEndedCoordinatorsDead(_ -> true);
    assertThat(catalog.topology().coordinators())
        .extracting(RegisteredCoordinator::alive)
        .containsExactly(true, false);
  }

  @Test
  void heartbeatsThatAreOftenLateRaiseNoAlarmWhileALongerGapStillDoes() {
    Random random = new Random(1);
    int[] due = new int[workers.size()];
    for (int tick = 0; tick < 1000; tick++) {
      for (int i = 0; i < due.length; i++) {
        if (due[i] == tick) {
          beat(a, workers.subList(i, i + 1));
          due[i] += 4 + random.nextInt(5);
        }
      }
      a.judgeSilence();
      assertThat(tick < 100 || !health().contains("silent")).as("at tick %d", tick).isTrue();
    }
    tick(3, workers.subList(0, 2));
    assertThat(health()).containsExactly("quick", "quick", "silent");
  }

  @ParameterizedTest
  @CsvSource({
    "REFUSED, 2, its process has ended",
    "NONE, 7, its machine does not answer",
    "ACCEPTED, 21, its process is paused"
  })
  void whatAWorkersPortSaysDecidesHowLongItsSilenceMayLast(
      KnockAnswer answer, int seconds, String cause) {
    ports = answer;
    pass(1, List.of(a, b), () -> beatBoth(workers));
    pass(seconds - 1, List.of(a, b), () -> beatBoth(workers.subList(0, 2)));
    assertThat(serving()).containsOnly(true);

    pass(1, List.of(a, b), () -> beatBoth(workers.subList(0, 2)));
    assertThat(health()).containsExactly("quick", "quick", "dead");
    assertThat(conditionOf(workers.get(2)).cause()).contains(cause);
  }

  @Test
  void anEarlierPauseDoesNotDelayTheVerdictOnAMachineThatIsGone() {
    ports = KnockAnswer.ACCEPTED;
    pass(10, List.of(a, b), () -> beatBoth(workers.subList(0, 2)));
    pass(1, List.of(a, b), () -> beatBoth(workers));
    ports = KnockAnswer.NONE;
    pass(7, List.of(a, b), () -> beatBoth(workers.subList(0, 2)));

    assertThat(serving()).containsExactly(true, true, false);
  }

  @Test
  void aCoordinatorWhoseFirewallRefusesEverythingDeclaresNobodyDead() {
    reachable.clear();
    ports = KnockAnswer.REFUSED;
    pass(30, List.of(a, b), () -> beat(a, workers));

    assertThat(serving()).containsOnly(true);
  }

  private void beatBoth(List<WorkerIncarnation> beating) {
    List<Long> both = List.of(viewOfA.self().incarnation(), viewOfB.self().incarnation());
    for (MembershipService to : List.of(a, b)) {
      beating.forEach(worker -> to.heartbeat(worker, both, WorkerLoad.IDLE));
    }
  }

  @Test
  void aWorkerIsDeadOnlyIfNoCoordinatorHearsIt() {
    pass(
        8,
        List.of(a, b),
        () -> {
          beat(a, workers.subList(0, 1));
          beat(b, workers.subList(0, 2));
        });
    assertThat(serving()).containsExactly(true, true, false);
    assertThat(catalog.topology().coordinators()).allMatch(RegisteredCoordinator::alive);
    a.refreshTopology();
    assertThat(a.heartbeat(workers.get(2), List.of(), WorkerLoad.IDLE).current()).isFalse();
    assertThat(b.heartbeat(join(2), List.of(), WorkerLoad.IDLE).current()).isTrue();
  }

  @Test
  void aPausedCoordinatorDeclaresNobodyDeadAndRegistersAgain() {
    CoordinatorId before = viewOfB.self();
    pass(10, List.of(a), () -> beat(a, workers));
    assertThat(catalog.topology().coordinators())
        .extracting(RegisteredCoordinator::alive)
        .containsExactly(true, false);
    reachable.clear();
    b.declareSilentNodesDead(Runnable::run);
    pass(2, List.of(b), () -> {});
    assertThat(serving()).containsOnly(true);
    assertThat(viewOfB.self().incarnation()).isGreaterThan(before.incarnation());
    assertThat(catalog.topology().coordinators()).allMatch(RegisteredCoordinator::alive);
  }

  @Test
  void aCoordinatorCutOffFromAllButTheCatalogDeclaresNobodyDead() {
    reachable.clear();
    pass(30, List.of(a, b), () -> beat(a, workers));
    assertThat(serving()).containsOnly(true);
    assertThat(viewOfA.self().incarnation()).isLessThan(workers.getFirst().incarnation());
  }

  @Test
  void workersVouchForCoordinatorsThatCannotReachEachOther() {
    reachable.clear();
    List<RegisteredCoordinator> before = catalog.topology().coordinators();
    List<Long> both = List.of(viewOfA.self().incarnation(), viewOfB.self().incarnation());
    pass(
        30,
        List.of(a, b),
        () ->
            workers.forEach(
                worker ->
                    List.of(a, b).forEach(to -> to.heartbeat(worker, both, WorkerLoad.IDLE))));
    assertThat(catalog.topology().coordinators()).isEqualTo(before);
  }
}
