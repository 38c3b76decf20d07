package io.stowage.worker.membership;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.layout.RoutingInterval;
import io.stowage.model.metric.WorkCounter;
import io.stowage.model.table.DataFile;
import io.stowage.model.table.FileDigests;
import io.stowage.model.table.FileId;
import io.stowage.model.table.FileIdRange;
import io.stowage.model.table.WorkerId;
import io.stowage.protocol.link.CoordinatorApi;
import io.stowage.protocol.link.CoordinatorApi.DeletionVerdict;
import io.stowage.protocol.link.CoordinatorApi.MembershipStatus;
import io.stowage.protocol.link.CoordinatorApi.WorkerIncarnation;
import io.stowage.protocol.link.CoordinatorApi.WorkerRegistration;
import io.stowage.protocol.origin.CatalogOrigin;
import io.stowage.protocol.origin.JoinedCatalogIdentityFile;
import io.stowage.protocol.rpc.NodeAddress;
import io.stowage.protocol.version.SoftwareRelease;
import io.stowage.storage.store.LocalDataFileStore;
import io.stowage.storage.store.ReplicaFileWriter;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Tests a worker's membership against a coordinator whose answers the test scripts. */
class WorkerMembershipStateMachineTest {
  private static final WorkerIncarnation FIRST =
      new WorkerIncarnation(new WorkerId("w"), 1, new CatalogOrigin(1, "o"));
  private static final MembershipStatus CURRENT =
      new MembershipStatus(true, 0, List.of(), List.of(), List.of(), List.of());
  private static final SqlState SILENCE = SqlState.CONNECTION_FAILURE;

  private final Deque<Object> answers = new ArrayDeque<>();
  private final List<String> calls = new ArrayList<>();
  private final List<List<Object>> pages = new ArrayList<>();
  private final List<Object> confirmed = new ArrayList<>();
  private final List<Object> reinstated = new ArrayList<>();
  private final List<Object> ranges = new ArrayList<>();
  private final List<String> tokens = new ArrayList<>();
  private final List<WitnessedNumbers> lives = new ArrayList<>();
  private final List<Object> presented = new ArrayList<>();
  @TempDir Path folder;

  private WorkerMembershipStateMachine steward(WorkerFileInventory inventory) {
    CoordinatorApi scripted =
        (CoordinatorApi)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {CoordinatorApi.class},
                (_, method, arguments) -> {
                  calls.add(method.getName());
                  if (arguments[0] instanceof WorkerRegistration registration) {
                    tokens.add(registration.token());
                    presented.add(registration.witnessed());
                  }
                  if (method.getName().equals("confirmDiscarded")) {
                    confirmed.addAll((List<?>) arguments[2]);
                  }
                  if (method.getName().equals("reinstate")) {
                    reinstated.addAll((List<?>) arguments[2]);
                  }
                  if (method.getName().equals("reportInventory")) {
                    ranges.add(arguments[1]);
                  }
                  if (method.getName().equals("findGarbage")) {
                    presented.add(arguments[3]);
                    pages.add(List.copyOf((List<?>) arguments[2]));
                  }
                  Object answer = answers.removeFirst();
                  if (answer instanceof SqlState state) {
                    throw new StowageException(state, "no answer");
                  }
                  return answer;
                });
    AtomicInteger count = new AtomicInteger();
    var joined = JoinedCatalogIdentityFile.in(folder, new UUID(0, 0));
    var witnessed = new WitnessedNumbers(joined);
    lives.add(witnessed);
    return new WorkerMembershipStateMachine(
        inventory,
        joined,
        witnessed,
        new CoordinatorDirectory(List.of(NodeAddress.loopback(1)), List::of, _ -> scripted, 0),
        () ->
            new WorkerRegistration(
                FIRST.worker(),
                NodeAddress.loopback(2),
                "m",
                "",
                1,
                1,
                "t" + count.incrementAndGet(),
                SoftwareRelease.CURRENT,
                Optional.empty(),
                "",
                witnessed.toPresent(),
                0));
  }

  private void follow(WorkerMembershipStateMachine membership, Object... script) {
    answers.addAll(List.of(script));
    while (!answers.isEmpty()) {
      try {
        membership.step();
      } catch (StowageException e) {
        assertThat(e.state()).isEqualTo(SILENCE);
      }
    }
  }

  @Test
  void presentsTheLastNumberThatItWasGivenAfterARestart() {
    WorkerFileInventory files = inventoryOf(LocalDataFileStore.in(folder));
    follow(
        steward(files), FIRST, CURRENT, new DeletionVerdict(70, List.of(), List.of(), List.of()));

    follow(steward(files), SILENCE);

    assertThat(presented.getLast()).isEqualTo(List.of(70L));
  }

  @Test
  void presentsTheAttemptsOfFilesThatItHasStoredButNotOfThoseThatItFinds() throws IOException {
    LocalDataFileStore store = LocalDataFileStore.in(folder);
    WorkerMembershipStateMachine membership = steward(inventoryOf(store));
    lives.getLast().follow(store);
    follow(membership, FIRST, CURRENT);
    storeFile(store, 40);
    storeFile(store, 50);
    Files.createFile(store.pathOf(new FileId(60, 0, 0)));

    follow(membership, SILENCE);
    assertThat(presented.getLast()).isEqualTo(List.of(40L, 50L));
    follow(steward(inventoryOf(store)), SILENCE);
    assertThat(presented.getLast()).isEqualTo(List.of(50L));
  }

  @Test
  void anAttemptOutlastsAPowerCutThatUndoesEveryUnsyncedWriteOfTheMark() throws IOException {
    LocalDataFileStore store = LocalDataFileStore.in(folder);
    follow(steward(inventoryOf(store)), FIRST, CURRENT);
    lives.getLast().follow(store);
    storeFile(store, 40);
    byte[] onDisk = Files.readAllBytes(folder.resolve("witnessed"));
    long syncs = WorkCounter.SYNCS.total();
    storeFile(store, 50);
    assumeTrue(WorkCounter.SYNCS.total() == syncs + 2, "the mark had no sync of its own");

    Files.write(folder.resolve("witnessed"), onDisk);
    var restarted = new WitnessedNumbers(JoinedCatalogIdentityFile.in(folder, new UUID(0, 0)));
    restarted.follow(store);

    assertThat(restarted.toPresent()).containsExactly(50L);
  }

  private static void storeFile(LocalDataFileStore store, long attempt) {
    store.create(new FileId(attempt, 0, 0)).complete();
    store.sync(List.of(new FileId(attempt, 0, 0)));
  }

  @Test
  void servesOnlyOnceItsInventoryIsTakenAndRegistersAfreshWhenDeclaredDead() {
    WorkerMembershipStateMachine membership = steward(inventoryOf(LocalDataFileStore.in(folder)));
    follow(membership, SILENCE, FIRST, SILENCE);
    assertThat(membership.admitted()).isNotDone();
    follow(membership, CURRENT);
    assertThat(membership.admitted()).isDone();

    membership.declaredDead(FIRST);
    follow(membership, new WorkerIncarnation(FIRST.worker(), 2, FIRST.origin()));
    assertThat(membership.admitted()).isNotDone();
    assertThat(tokens).containsExactly("t1", "t1", "t2");
  }

  @Test
  void showsSuspectsAtOnceAndTheRestAPageAtATime() {
    List<FileId> files =
        LongStream.range(0, 5000).mapToObj(attempt -> new FileId(attempt, 0, 0)).toList();
    WorkerFileInventory inventory = inventoryOf(files);

    DeletionVerdict quiet = new DeletionVerdict(6, List.of(), List.of(), List.of());

    follow(
        steward(inventory),
        FIRST,
        CURRENT,
        new DeletionVerdict(5, List.of(), List.of(), List.of(4999L)),
        quiet,
        quiet);

    assertThat(pages).extracting(List::size).containsExactly(500, 501, 500);
    assertThat(pages.get(1)).contains(files.get(500), files.getLast());
  }

  @Test
  void showsOnlyTheNeighboursOfAStrayFileOnceItHasTheCatalogsDigests() {
    List<FileId> files =
        LongStream.range(0, 2000).mapToObj(attempt -> new FileId(attempt, 0, 0)).toList();
    FileId stray = files.get(1234);
    List<Long> listed =
        FileDigests.of(files.stream().filter(file -> !file.equals(stray)).toList()).toList();
    var quiet = new DeletionVerdict(5, List.of(), List.of(), List.of(), List.of(), listed, 1);

    follow(steward(inventoryOf(files)), FIRST, CURRENT, quiet, quiet, quiet, quiet, quiet, quiet);

    assertThat(pages).extracting(List::size).containsExactly(500, 64, 0, 0, 64, 0);
    assertThat(pages.get(1)).contains(stray).isEqualTo(pages.get(4));
  }

  @Test
  void asksForNoNewVerdictUntilItsDeletionsAreConfirmed() {
    DeletionVerdict givenUp =
        new DeletionVerdict(5, List.of(), List.of(new FileId(1, 0, 0)), List.of());
    follow(
        steward(inventoryOf(LocalDataFileStore.in(folder))),
        FIRST,
        CURRENT,
        givenUp,
        SILENCE,
        SILENCE,
        "confirmed",
        new DeletionVerdict(6, List.of(), List.of(), List.of()));
    assertThat(calls)
        .endsWith(
            "findGarbage",
            "confirmDiscarded",
            "confirmDiscarded",
            "confirmDiscarded",
            "findGarbage");
  }

  @Test
  void aFileThatCannotBeDeletedHoldsUpNoOtherAndIsNotConfirmed() throws IOException {
    LocalDataFileStore store = LocalDataFileStore.in(folder);
    List<FileId> files = IntStream.range(0, 4).mapToObj(task -> new FileId(1, task, 0)).toList();
    for (int i = 0; i < files.size(); i += 2) {
      Files.createDirectories(store.pathOf(files.get(i)).resolve("occupied"));
      Files.createFile(store.pathOf(files.get(i + 1)));
    }
    follow(
        steward(inventoryOf(store)),
        FIRST,
        CURRENT,
        new DeletionVerdict(5, files.subList(0, 2), files.subList(2, 4), List.of()),
        "confirmed");
    assertThat(store.pathOf(files.get(1))).doesNotExist();
    assertThat(confirmed).containsExactly(files.get(3));
  }

  @Test
  void reportsALargeInventoryInPagesAndRepeatsOnlyThePageThatFailed() {
    int page = WorkerMembershipStateMachine.FILES_PER_PAGE;
    List<FileId> files =
        IntStream.rangeClosed(0, page).mapToObj(task -> new FileId(1, task, 0)).toList();
    WorkerMembershipStateMachine membership = steward(inventoryOf(files.reversed()));
    follow(membership, FIRST, CURRENT, SILENCE);
    assertThat(membership.admitted()).isNotDone();
    follow(membership, CURRENT);
    assertThat(membership.admitted()).isDone();
    var last = new FileIdRange(Optional.of(files.getLast()), Optional.empty());
    assertThat(ranges).containsExactly(new FileIdRange(Optional.empty(), last.from()), last, last);
  }

  @Test
  void aRecalledReplicaIsReinstatedIfItIsIntactAndDeletedOnlyIfTheCatalogAllows() {
    LocalDataFileStore store = LocalDataFileStore.in(folder);
    List<DataFile> files = IntStream.range(0, 3).mapToObj(task -> stored(store, task)).toList();
    List<FileId> ids = files.stream().map(DataFile::id).toList();
    follow(
        steward(
            WorkerFileInventory.of(
                store, _ -> CompletableFuture.completedFuture(ids.subList(1, 3)))),
        FIRST,
        CURRENT,
        new DeletionVerdict(
            5, List.of(), ids.subList(0, 2), files, List.of(), new FileDigests().toList(), 1),
        "reinstated",
        "confirmed");
    assertThat(reinstated).containsExactly(ids.get(0));
    assertThat(confirmed).containsExactly(ids.get(1));
    assertThat(ids).filteredOn(store::hasSynced).containsExactly(ids.get(0), ids.get(2));
  }

  private static DataFile stored(LocalDataFileStore store, int task) {
    FileId id = new FileId(1, task, 0);
    try (ReplicaFileWriter writer = store.receive(id)) {
      writer.complete(0, 0);
    }
    store.sync(List.of(id));
    return new DataFile(id, RoutingInterval.ALL, 0, 1, 0, 0, List.of());
  }

  private static WorkerFileInventory inventoryOf(LocalDataFileStore store) {
    return WorkerFileInventory.of(store, _ -> CompletableFuture.completedFuture(List.of()));
  }

  private static WorkerFileInventory inventoryOf(List<FileId> files) {
    return new WorkerFileInventory() {
      @Override
      public List<FileId> list() {
        return files;
      }

      @Override
      public boolean has(FileId file) {
        return true;
      }

      @Override
      public CompletableFuture<List<FileId>> verify(List<DataFile> wanted) {
        return CompletableFuture.completedFuture(List.of());
      }

      @Override
      public void delete(FileId file) {}
    };
  }
}
