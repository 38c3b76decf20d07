package io.stowage.coordinator.external;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeFalse;

import io.stowage.catalog.job.Publication;
import io.stowage.catalog.job.ReceiptRequest;
import io.stowage.coordinator.external.StartedPublication.Outcome;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.external.ExternalColumn;
import io.stowage.model.external.ExternalFileFormat;
import io.stowage.model.external.ExternalSource;
import io.stowage.model.external.Location;
import io.stowage.model.external.WrittenObject;
import io.stowage.model.type.DataType;
import io.stowage.sql.statement.SqlStatement;
import io.stowage.sql.statement.StatementParser;
import io.stowage.storage.objectstore.FolderRenamer;
import io.stowage.storage.objectstore.ObjectReader;
import io.stowage.storage.objectstore.ObjectStore;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Settles a COPY to one file, in a file system and in a real S3 server, while others use its URL.
 */
@ParameterizedClass
@ValueSource(booleans = {false, true})
class FilePublicationTest {
  @Parameter boolean inS3;
  private S3TestServer server;
  private Location location;
  private ObjectStore store;
  private String url;

  @BeforeEach
  void openStore(@TempDir Path root) throws Exception {
    server = new S3TestServer(root.resolve("s3"));
    location =
        inS3
            ? server.location("bucket")
            : new Location("lake", "file://" + root.toRealPath(), Map.of());
    store = ObjectStore.of(location);
    url = location.url() + "/one.csv";
  }

  @AfterEach
  void stopServer() {
    server.close();
  }

  @Test
  void aFileThatWasTakenAwayHasBeenPublished() {
    for (boolean isFirstOwner : List.of(true, false)) {
      Publication.SingleFile file = prepare(store);
      FilePublication dying = new FilePublication(file, store);
      var _ = isFirstOwner ? dying.publish(() -> {}) : dying.settle();
      store.delete(url);
      FilePublication next = new FilePublication(file, store);
      assertThat(next.settle()).isEqualTo(Outcome.PUBLISHED);
      assertThat(store.find(url)).isEmpty();
      next.forget();
      assertThat(store.isMarked(url, file.witness())).isFalse();
    }
  }

  /** The store is the same whether a consumer took the file, or somebody deleted it unpublished. */
  @Test
  void aFileThatIsGoneIsNeitherConfirmedNorPublishedAgain() {
    for (boolean hasAppeared : List.of(false, true)) {
      for (boolean replaces : List.of(false, true)) {
        if (replaces) {
          write("old");
        }
        Publication.SingleFile file = prepare(store);
        if (hasAppeared) {
          store.publish(url, file.token());
        } else {
          store.discard(url, file.token());
        }
        store.delete(url);
        assertThat(new FilePublication(file, store).settle())
            .isInstanceOf(Outcome.Unknowable.class);
        assertThat(store.find(url)).isEmpty();
      }
    }
  }

  @Test
  void aFolderThatWasEmptiedDoesNotShowThatTheFileHasAppeared() {
    write("old");
    Publication.SingleFile file = prepare(store);
    store.discardPending(url);
    store.delete(url);
    assertThat(new FilePublication(file, store).settle()).isInstanceOf(Outcome.Unknowable.class);
  }

  @Test
  void anotherWritersFileIsNotTakenForTheJobsOwn() {
    Publication.SingleFile file = prepare(store);
    write("another's");
    assertThat(new FilePublication(file, refusing("publish")).settle())
        .isInstanceOf(Outcome.Unknowable.class);
    assertThat(read()).isEqualTo("another's");
  }

  @Test
  void aRerunKeepsWhatAppearsAfterItsLastCheck() {
    for (String name : List.of("new.parquet", "old.parquet", "new", "old")) {
      String target = location.url() + "/" + name;
      if (name.startsWith("old")) {
        export(target);
      }
      CopyToSink rerun = rerunOver(target);
      Publication recorded = rerun.prepare(List.of()).orElseThrow();
      if (recorded instanceof Publication.SingleFile file) {
        store.publish(target, store.prepare(target, "another's".getBytes(UTF_8)));
        String anothers = stateOf(target);
        // A job's next owner knows only what the catalog has recorded.
        assertThat(
                name.startsWith("old")
                    ? new FilePublication(file, store).settle()
                    : rerun.publish(() -> {}, () -> {}))
            .isInstanceOf(Outcome.NotPublished.class);
        assertThat(stateOf(target)).isEqualTo(anothers);
      } else {
        export(target);
        String anothers = stateOf(target);
        assertThatThrownBy(() -> rerun.publish(() -> {}, () -> {}))
            .hasMessageContaining("somebody else");
        assertThat(stateOf(target)).isEqualTo(anothers);
      }
    }
  }

  @Test
  void aRerunKeepsWhatAppearsJustBeforeItsRename() {
    write("old");
    FilePublication rerun =
        new FilePublication(
            prepareRerun(),
            intercepting(
                request -> {
                  if (request.equals("publishInPlaceOf")) {
                    write("another's");
                  }
                }));
    var _ = rerun.publish(() -> {});
    assertThat(read()).isEqualTo("another's");
  }

  /** Makes by hand what a process leaves that dies after its claim, or after its first swap. */
  @Test
  void aSwapThatWasCutShortLosesNoFile() {
    assumeFalse(inS3);
    for (String displaced : List.of("", "older", "another's")) {
      write("older");
      Publication.SingleFile file = prepareRerun();
      FolderRenamer names = store.renamerFor(url).orElseThrow();
      String claim = location.url() + "/" + file.token().replaceFirst(".(.{11}\\.pending)$", "~$1");
      if (displaced.equals("another's")) {
        write(displaced);
      }
      if (!displaced.isEmpty()) {
        names.move(url, claim);
      }
      names.move(location.url() + "/" + file.token(), displaced.isEmpty() ? claim : url);
      Outcome outcome = new FilePublication(file, store).settle();
      boolean isOvertaken = displaced.equals("another's");
      assertThat(read()).isEqualTo(isOvertaken ? displaced : "new");
      assertThat(outcome)
          .isInstanceOf(isOvertaken ? Outcome.Unknowable.class : Outcome.Published.class);
      assertThat(store.find(claim)).isEmpty();
    }
  }

  private Publication.SingleFile prepareRerun() {
    Publication.SingleFile file = prepare(store);
    return new Publication.SingleFile(
        "lake",
        url,
        1,
        file.token(),
        file.replacedVersion(),
        file.witness(),
        file.ownVersion(),
        true);
  }

  @Test
  void aRerunReplacesItsOwnFile() {
    String target = location.url() + "/own.parquet";
    store.publish(target, store.prepare(target, "own".getBytes(UTF_8)));
    String before = stateOf(target);
    CopyToSink rerun = rerunOver(target);
    var file = (Publication.SingleFile) rerun.prepare(List.of()).orElseThrow();

    assertThat(rerun.publish(() -> {}, () -> {})).isEqualTo(Outcome.PUBLISHED);
    assertThat(new FilePublication(file, store).settle()).isEqualTo(Outcome.PUBLISHED);
    assertThat(stateOf(target)).isNotEqualTo(before);
  }

  private void export(String target) {
    CopyToSink sink = sinkOf(target, Optional.empty());
    var _ = sink.prepare(List.of());
    assertThat(sink.publish(() -> {}, () -> {})).isEqualTo(Outcome.PUBLISHED);
  }

  private CopyToSink rerunOver(String target) {
    return sinkOf(target, Optional.of(new ReceiptRequest(List.of(stateOf(target)), "", "night")));
  }

  private CopyToSink sinkOf(String target, Optional<ReceiptRequest> receipt) {
    return new CopyToSink(
        (SqlStatement.CopyToLocation)
            StatementParser.parseOne(
                "COPY t TO '%s' (FORMAT parquet, OVERWRITE)".formatted(target)),
        new ExternalSource(
            location,
            new ExternalFileFormat.Parquet(),
            List.of(new ExternalColumn("k", DataType.TEXT))),
        "",
        UUID.randomUUID().toString(),
        receipt);
  }

  private String stateOf(String target) {
    return ExportStates.stateAt(store, target, target.endsWith(".parquet"));
  }

  @Test
  void aFileWhosePendingFilesWereClearedAwayIsNotConfirmed() {
    Publication.SingleFile file = prepare(store);
    store.discardPending(url);
    assertThat(new FilePublication(file, store).settle()).isInstanceOf(Outcome.Unknowable.class);
    assertThat(store.find(url)).isEmpty();
  }

  @Test
  void aFileThatCannotBeReadIsConfirmedOnlyIfTheStoreAcceptsIt() {
    ObjectStore writeOnly = refusing("find");
    Publication.SingleFile file = prepare(writeOnly);
    assertThatThrownBy(() -> new FilePublication(file, refusing("find", "publish")).settle())
        .hasMessage("refused");
    assertThat(file.witness()).as("it might never be discarded").isEmpty();
    assertThat(new FilePublication(file, writeOnly).settle()).isEqualTo(Outcome.PUBLISHED);
    assertThat(read()).isEqualTo("new");
    write("old");
    Publication.SingleFile lost = prepare(writeOnly);
    store.discard(url, lost.token());
    assertThat(new FilePublication(lost, writeOnly).settle())
        .isInstanceOf(Outcome.Unknowable.class);
    assertThat(read()).isEqualTo("old");
  }

  @Test
  void aFileWhoseOwnerDiedBeforeMarkingItsWitnessIsKnownAtItsUrl() {
    write("old");
    Publication.SingleFile file = prepare(store);
    store.publish(url, file.token());
    assertThat(new FilePublication(file, store).settle()).isEqualTo(Outcome.PUBLISHED);
  }

  @Test
  void aStoreThatIsDownDoesNotShowThatAWitnessHasNoMark() {
    Publication.SingleFile file = prepare(store);
    store.publish(url, file.token(), file.witness());
    server.close();
    if (inS3) {
      assertThatThrownBy(() -> store.isMarked(url, file.witness()))
          .hasMessageContaining("cannot be reached");
    } else {
      assertThat(store.isMarked(url, file.witness())).isTrue();
    }
  }

  @Test
  void aFileIsNotConfirmedWhileItsFolderCannotBeSynced() {
    Publication.SingleFile file = prepare(store);
    store.publish(url, file.token(), file.witness());
    assertThatThrownBy(() -> new FilePublication(file, refusing("publish", "sync")).settle())
        .hasMessage("refused");
    assertThat(new FilePublication(file, refusing("publish")).settle())
        .isEqualTo(Outcome.PUBLISHED);
  }

  /** An earlier owner's request arrives before each step of one whom the store refuses. */
  @Test
  void aFileThatAppearsAndIsTakenWhileItIsGivenUpIsNotWrittenAgain() {
    AtomicInteger left = new AtomicInteger(-1);
    for (int step = 0; left.get() < 0; step++) {
      Publication.SingleFile file = prepare(store);
      AtomicBoolean taken = new AtomicBoolean();
      left.set(step);
      ObjectStore refused =
          intercepting(
              request -> {
                if (left.getAndDecrement() == 0 && store.isPending(url, file.token())) {
                  store.publish(url, file.token(), file.witness());
                  store.delete(url);
                  taken.set(true);
                }
                if (request.equals("publish")) {
                  throw refusal();
                }
              });
      Outcome outcome;
      try {
        outcome = new FilePublication(file, refused).settle();
      } catch (StowageException _) {
        outcome = new FilePublication(file, refusing("publish")).settle();
      }
      assertThat(outcome)
          .as("at step %d", step)
          .isInstanceOf(taken.get() ? Outcome.Published.class : Outcome.Unknowable.class);
      assertThat(store.isPending(url, file.token())).isFalse();
    }
  }

  /** An owner whom the store may refuse is stopped before each request, and another settles. */
  @Test
  void anOwnerThatDiesOrIsPausedAtAnyStepDoesNoHarm() {
    for (boolean isRefused : List.of(false, true)) {
      for (boolean wakes : List.of(false, true)) {
        int step = 0;
        while (isStoppedAt(step, isRefused, wakes)) {
          step++;
        }
        assertThat(step).isPositive();
      }
    }
  }

  private boolean isStoppedAt(int step, boolean isRefused, boolean wakes) {
    write("old");
    Publication.SingleFile file = prepare(store);
    AtomicInteger left = new AtomicInteger(step);
    List<Outcome> outcomes = new ArrayList<>();
    ObjectStore stepwise =
        intercepting(
            request -> {
              if (left.getAndDecrement() == 0) {
                outcomes.add(new FilePublication(file, store).settle());
                assertThat(read()).isEqualTo(outcomes.contains(Outcome.PUBLISHED) ? "new" : "old");
                write("later");
              }
              if ((left.get() < 0 && !wakes) || (isRefused && request.equals("publish"))) {
                throw refusal();
              }
            });
    try {
      var _ = new FilePublication(file, stepwise).settle();
    } catch (StowageException _) {
      // It has lost its job, so its own outcome does not count.
    }
    if (!outcomes.isEmpty()) {
      assertThat(read()).as("after step %d", step).isEqualTo("later");
    }
    return !outcomes.isEmpty();
  }

  private Publication.SingleFile prepare(ObjectStore seen) {
    String token = store.prepare(url, "new".getBytes(UTF_8));
    String version = FilePublication.versionAt(seen, url);
    WrittenObject written = new WrittenObject(url, token, 1, 3, List.of(), List.of());
    String witness = FilePublication.newWitness(seen, written, version);
    return new Publication.SingleFile(
        "lake", url, 1, token, version, witness, FilePublication.versionOf(seen, written));
  }

  private void write(String text) {
    store.publish(url, store.prepare(url, text.getBytes(UTF_8)));
  }

  private String read() {
    try (ObjectReader reader = store.open(store.find(url).orElseThrow())) {
      return new String(reader.read(0, (int) reader.object().size()), UTF_8);
    }
  }

  private ObjectStore refusing(String... requests) {
    return intercepting(
        request -> {
          if (List.of(requests).contains(request)) {
            throw refusal();
          }
        });
  }

  private static StowageException refusal() {
    return new StowageException(SqlState.INSUFFICIENT_PRIVILEGE, "refused");
  }

  private ObjectStore intercepting(Consumer<String> before) {
    return (ObjectStore)
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {ObjectStore.class},
            (_, method, arguments) -> {
              before.accept(method.getName());
              try {
                return method.invoke(store, arguments);
              } catch (InvocationTargetException e) {
                throw e.getCause();
              }
            });
  }

  @Test
  void aFileThatMayReplaceNoneSparesOneThatArrivesAtTheLastMoment() {
    for (boolean isFirstOwner : List.of(true, false)) {
      String allowed = FilePublication.requireAbsent(store, url);
      Publication.SingleFile file = prepare(store);
      var careful =
          new FilePublication(
              new Publication.SingleFile(
                  "lake", url, 1, file.token(), allowed, file.witness(), file.ownVersion()),
              store);
      write("another's");
      assertThat(isFirstOwner ? careful.publish(() -> {}) : careful.settle())
          .isInstanceOf(Outcome.NotPublished.class);
      assertThat(read()).isEqualTo("another's");
      store.delete(url);
    }
  }
}
