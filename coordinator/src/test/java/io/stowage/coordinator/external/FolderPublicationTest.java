package io.stowage.coordinator.external;

import static io.stowage.storage.external.FolderMarkers.INCOMPLETE;
import static io.stowage.storage.external.FolderMarkers.SUCCESS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;
import static org.junit.jupiter.api.Assumptions.assumeFalse;

import io.stowage.catalog.job.Publication;
import io.stowage.coordinator.external.StartedPublication.Outcome;
import io.stowage.model.error.StowageException;
import io.stowage.model.external.Location;
import io.stowage.model.external.WrittenObject;
import io.stowage.storage.objectstore.FolderRenamer;
import io.stowage.storage.objectstore.ObjectStore;
import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Stops a coordinator before each request of a publication, in a file system and in a real S3
 * server. Another settles the publication, and a later COPY follows.
 */
@ParameterizedClass
@ValueSource(booleans = {false, true})
class FolderPublicationTest {
  private static final String OLD = "aaaaaaaaaaaa";
  private static final String STOPPED = "bbbbbbbbbbbb";
  private static final String LATER = "cccccccccccc";

  @Parameter boolean inS3;
  private S3TestServer server;
  private Optional<MinioTestServer> minio = Optional.empty();
  private Location location;
  private ObjectStore store;
  private CopyFolder folder;
  private int folders;
  private boolean isPartitioned;

  /** The publications of which the catalog knows that their files have appeared. */
  private final Set<String> recordedAsAppeared = new HashSet<>();

  @BeforeEach
  void openStore(@TempDir Path root) throws Exception {
    server = new S3TestServer(root.resolve("s3"));
    location =
        inS3 ? bucketIn(root) : new Location("lake", "file://" + root.toRealPath(), Map.of());
    store = ObjectStore.of(location);
    useNewFolder();
  }

  /**
   * With {@code -Dminio} it is one of MinIO, where waiting for deletions to expire takes minutes.
   */
  private Location bucketIn(Path root) throws IOException {
    if (!Boolean.getBoolean("minio")) {
      return server.location("bucket");
    }
    minio = Optional.of(new MinioTestServer(root.resolve("minio")));
    return minio.get().location("bucket");
  }

  @AfterEach
  void stopServer() {
    server.close();
    minio.ifPresent(MinioTestServer::close);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aCoordinatorThatDiesLeavesOneWholeOutput(boolean inSubfolders) {
    isPartitioned = inSubfolders;
    Set<Outcome> outcomes = new HashSet<>();
    for (int step = 0; step < 1000; step++) {
      useNewFolder();
      Coordinator first = new Coordinator(step, Coordinator::die);
      if (first.completes(() -> first.publish(STOPPED))) {
        break;
      }
      outcomes.add(settleAndCheck());
    }
    assertThat(outcomes).containsExactlyInAnyOrder(Outcome.PUBLISHED, Outcome.INTERRUPTED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aCoordinatorThatWakesDoesNoHarm(boolean inSubfolders) {
    isPartitioned = inSubfolders;
    wakeAtEachStep(paused -> paused.publish(STOPPED));
  }

  /** The first owner has died with one or with both of its files in place. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void norDoesOneThatWakesWhileSettling(int appeared) {
    wakeAtEachStep(
        paused -> {
          dieWith(STOPPED, appeared);
          return paused.publication(STOPPED).settle();
        });
  }

  /** No catalog knows of both, so each stays the owner of its job. */
  @Test
  void aCopyOfAnotherClusterThatFailsMeanwhileLeavesOneWholeOutput() {
    for (int step = 0; step < 1000; step++) {
      useNewFolder();
      AtomicBoolean met = new AtomicBoolean();
      Coordinator first =
          new Coordinator(
              step,
              () -> {
                met.set(true);
                dieWith(LATER, 1);
                var _ = new Coordinator().publication(LATER).settle();
              });
      first.staysOwner = true;
      var _ = first.completes(() -> first.publish(STOPPED));
      if (!met.get()) {
        break;
      }
      var _ = settleAndCheck();
    }
  }

  /** It would otherwise run again, and its rows be delivered twice. */
  @Test
  void aCopyIsNotUndoneBecauseItsFilesWereTakenOrReplaced() {
    Coordinator emptied = new Coordinator();
    emptied.onceFilesAppeared = () -> store.delete(folder.urlOf(partOf(STOPPED, 0)));
    assertThat(emptied.publish(STOPPED)).isEqualTo(Outcome.PUBLISHED);
    assertThat(contents()).containsExactly(SUCCESS + " " + STOPPED, partOf(STOPPED, 1));
    useNewFolder();
    Coordinator overtaken = new Coordinator();
    overtaken.onceFilesAppeared = () -> new Coordinator().publish(LATER);
    assertThat(overtaken.publish(STOPPED)).isEqualTo(Outcome.PUBLISHED);
    assertThat(contents())
        .containsExactly(SUCCESS + " " + LATER, partOf(LATER, 0), partOf(LATER, 1));
  }

  /** In S3 the files that are still pending survive when somebody empties the folder. */
  @Test
  void aCopyOfWhichOnlyAnUnmarkedPartIsLeftIsNeitherConfirmedNorRepeated() {
    Coordinator emptied = new Coordinator();
    emptied.onceFilesAppeared =
        () ->
            Stream.of(INCOMPLETE, partOf(OLD, 0), partOf(OLD, 1), partOf(STOPPED, 0))
                .forEach(name -> store.delete(folder.urlOf(name)));
    assertThat(emptied.publish(STOPPED)).isInstanceOf(Outcome.Unknowable.class);
    assertThat(contents()).containsExactly(partOf(STOPPED, 1));
  }

  /** The first owner dies at each step, or the second does, and the consumer spares no marker. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aCopyIsNeverUndoneOnceAConsumerHasSeenItsSuccess(boolean settles) {
    int consumed = 0;
    boolean completed = false;
    for (int step = 0; !completed && step < 1000; step++) {
      useNewFolder();
      if (settles) {
        dieWith(STOPPED, 2);
      }
      Coordinator dying = new Coordinator(step, Coordinator::die);
      completed =
          dying.completes(
              () -> settles ? dying.publication(STOPPED).settle() : dying.publish(STOPPED));
      if (contents().contains(SUCCESS + " " + STOPPED)) {
        consumed++;
        Stream.concat(folder.files().stream(), Stream.of(SUCCESS, INCOMPLETE))
            .forEach(name -> store.delete(folder.urlOf(name)));
        assertThat(new Coordinator().publication(STOPPED).settle()).isEqualTo(Outcome.PUBLISHED);
        assertThat(contents()).isEmpty();
      }
    }
    assertThat(consumed).isGreaterThan(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aNewFolderOfAFileSystemAppearsWholeOrNever(boolean wakes) {
    assumeFalse(inS3);
    Set<Outcome> outcomes = new HashSet<>();
    for (int step = 0; step < 1000; step++) {
      String above = location.url() + "/new" + step;
      folder = new CopyFolder(store, above + "/out");
      List<List<String>> settled = new ArrayList<>();
      Coordinator first =
          new Coordinator(
              step,
              () -> {
                assertThat(folder.files().size()).isIn(0, 2);
                Outcome outcome = new Coordinator().publication(STOPPED).settle();
                outcomes.add(outcome);
                settled.add(contents());
                assertThat(contents()).hasSize(outcome.equals(Outcome.PUBLISHED) ? 3 : 0);
                store.list(above + "/.", left -> fail(left.url()));
                if (!wakes) {
                  Coordinator.die();
                }
              });
      var _ = first.completes(() -> first.publishStaged(STOPPED));
      if (settled.isEmpty()) {
        break;
      }
      assertThat(contents()).as("after step %d", step).isEqualTo(settled.getFirst());
    }
    assertThat(outcomes).containsExactlyInAnyOrder(Outcome.PUBLISHED, Outcome.INTERRUPTED);
  }

  @Test
  void aFolderThatAnotherCopyHasMadeMeanwhileIsOverwritten() {
    assumeFalse(inS3);
    assertThat(new Coordinator().publishStaged(LATER)).isEqualTo(Outcome.PUBLISHED);
    assertThat(contents())
        .containsExactly(SUCCESS + " " + LATER, partOf(LATER, 0), partOf(LATER, 1));
  }

  @Test
  void aLateDeletionSparesALaterFile() {
    String url = folder.urlOf(SUCCESS);
    Runnable late = store.prepareDeletion(store.find(url).orElseThrow());
    store.discardPending(url);
    store.publish(url, folder.prepareMarker(SUCCESS, LATER));
    late.run();
    assertThat(store.find(url)).isPresent();
  }

  private void wakeAtEachStep(Function<Coordinator, Outcome> work) {
    for (boolean laterFinishes : List.of(true, false)) {
      for (int step = 0; step < 1000; step++) {
        useNewFolder();
        List<String> expected = new ArrayList<>();
        Coordinator paused =
            new Coordinator(
                step,
                () -> {
                  var _ = settleAndCheck();
                  if (laterFinishes) {
                    var _ = new Coordinator().publish(LATER);
                  } else {
                    dieWith(LATER, 1);
                  }
                  expected.addAll(contents());
                });
        var _ = paused.completes(() -> work.apply(paused));
        if (expected.isEmpty()) {
          break;
        }
        assertThat(contents()).as("after a pause at step %d", step).isEqualTo(expected);
      }
    }
  }

  private Outcome settleAndCheck() {
    Outcome outcome = new Coordinator().publication(STOPPED).settle();
    String id = outcome.equals(Outcome.PUBLISHED) ? STOPPED : OLD;
    assertThat(contents()).containsExactly(SUCCESS + " " + id, partOf(id, 0), partOf(id, 1));
    return outcome;
  }

  private void dieWith(String id, int appeared) {
    Coordinator dying = new Coordinator();
    dying.dieAfterFiles = appeared;
    assertThat(dying.completes(() -> dying.publish(id))).isFalse();
  }

  private void useNewFolder() {
    folder = new CopyFolder(store, location.url() + "/out" + folders++);
    recordedAsAppeared.clear();
    assertThat(new Coordinator().publish(OLD)).isEqualTo(Outcome.PUBLISHED);
  }

  private List<String> contents() {
    return Stream.concat(
            Stream.of(INCOMPLETE, SUCCESS)
                .flatMap(name -> folder.marker(name).map(it -> name + " " + it.id()).stream()),
            folder.files().stream().sorted())
        .toList();
  }

  private String partOf(String id, int task) {
    return isPartitioned
        ? "k=%2$d/part-%1$s-%2$05d-1_00000-0000.csv".formatted(id, task)
        : "part-%s-%05d-0000.csv".formatted(id, task);
  }

  /** Reaches the store one request at a time. It loses its job when it is stopped. */
  private final class Coordinator {
    private final Runnable meanwhile;
    private int stepsLeft;
    private int dieAfterFiles = -1;
    private int appeared;
    private Runnable onceFilesAppeared = () -> {};
    private boolean owner = true;
    private boolean staysOwner;
    private boolean dead;

    Coordinator() {
      this(-1, () -> {});
    }

    Coordinator(int step, Runnable meanwhile) {
      this.stepsLeft = step;
      this.meanwhile = meanwhile;
    }

    private static void die() {
      throw new IllegalStateException("killed");
    }

    boolean completes(Supplier<Outcome> work) {
      try {
        var _ = work.get();
        return true;
      } catch (IllegalStateException | StowageException _) {
        return false;
      }
    }

    Outcome publish(String id) {
      return publication(id)
          .publish(writeTwoFiles(task -> folder.urlOf(partOf(id, task))), true, () -> {});
    }

    Outcome publishStaged(String id) {
      var staged = StagedFolder.of(new CopyFolder(stepwise(), folder.url()), id).orElseThrow();
      return publication(id)
          .publishStaged(
              staged,
              writeTwoFiles(task -> "%s%05d-0000.csv".formatted(staged.partPrefix(), task)),
              true,
              () -> {});
    }

    private List<WrittenObject> writeTwoFiles(Function<Integer, String> urlOfTask) {
      return Stream.of(0, 1)
          .map(urlOfTask)
          .map(
              url ->
                  new WrittenObject(
                      url, store.prepare(url, new byte[] {'1'}), 1, 1, List.of(), List.of()))
          .toList();
    }

    private ObjectStore stepwise() {
      return (ObjectStore)
          Proxy.newProxyInstance(
              getClass().getClassLoader(),
              new Class<?>[] {ObjectStore.class, FolderRenamer.class},
              (_, method, arguments) -> request(method, arguments));
    }

    FolderPublication publication(String id) {
      AtomicBoolean noted = new AtomicBoolean();
      return new FolderPublication(
          new Publication.Folder(
              location.name(), folder.url(), 2, id, 2, recordedAsAppeared.contains(id)),
          stepwise(),
          "job " + id,
          () -> {
            if (!owner) {
              throw new IllegalStateException("fenced");
            }
            if (noted.get()) {
              recordedAsAppeared.add(id);
            }
          },
          () -> noted.set(true));
    }

    private synchronized Object request(Method method, Object[] arguments) throws Throwable {
      step();
      Object result;
      try {
        result = method.invoke(store, arguments);
      } catch (InvocationTargetException e) {
        throw e.getCause();
      }
      if (method.getName().startsWith("publish") && arguments[0].toString().endsWith(".csv")) {
        dead = ++appeared == dieAfterFiles;
        if (appeared == 2) {
          onceFilesAppeared.run();
        }
      }
      if (result instanceof Optional<?> found && found.orElse(null) instanceof FolderRenamer) {
        return Optional.of(stepwise());
      }
      return result instanceof Runnable deletion
          ? (Runnable)
              () -> {
                step();
                deletion.run();
              }
          : result;
    }

    private void step() {
      if (dead) {
        die();
      }
      if (stepsLeft-- == 0) {
        owner = staysOwner;
        dead = true;
        meanwhile.run();
        dead = false;
      }
    }
  }
}
