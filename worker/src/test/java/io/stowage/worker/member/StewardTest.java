package io.stowage.worker.member;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.table.FileId;
import io.stowage.model.table.WorkerId;
import io.stowage.protocol.link.CoordinatorLink;
import io.stowage.protocol.link.CoordinatorLink.Member;
import io.stowage.protocol.link.CoordinatorLink.Registration;
import io.stowage.protocol.link.CoordinatorLink.Standing;
import io.stowage.protocol.link.CoordinatorLink.Verdict;
import io.stowage.protocol.origin.Origin;
import io.stowage.protocol.origin.OriginFile;
import io.stowage.protocol.rpc.Address;
import io.stowage.protocol.version.Release;
import io.stowage.storage.store.FileStore;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Tests a worker's membership against a coordinator whose answers the test scripts. */
class StewardTest {
  private static final Member FIRST = new Member(new WorkerId("w"), 1, new Origin(1, "o"));
  private static final Standing CURRENT = new Standing(true, 0, List.of(), List.of());
  private static final SqlState SILENCE = SqlState.CONNECTION_FAILURE;

  private final Deque<Object> answers = new ArrayDeque<>();
  private final List<String> calls = new ArrayList<>();
  private final List<List<Object>> pages = new ArrayList<>();
  private final List<String> tokens = new ArrayList<>();
  @TempDir Path folder;

  private Steward steward(Shelf shelf) {
    CoordinatorLink scripted =
        (CoordinatorLink)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {CoordinatorLink.class},
                (_, method, arguments) -> {
                  calls.add(method.getName());
                  if (arguments[0] instanceof Registration registration) {
                    tokens.add(registration.token());
                  }
                  if (method.getName().equals("findGarbage")) {
                    pages.add(List.copyOf((List<?>) arguments[2]));
                  }
                  Object answer = answers.removeFirst();
                  if (answer instanceof SqlState state) {
                    throw new StowageException(state, "no answer");
                  }
                  return answer;
                });
    AtomicInteger count = new AtomicInteger();
    return new Steward(
        shelf,
        OriginFile.in(folder, new UUID(0, 0)),
        new Coordinators(List.of(Address.loopback(1)), List::of, _ -> scripted, 0),
        () ->
            new Registration(
                FIRST.worker(),
                Address.loopback(2),
                "m",
                "",
                1,
                1,
                "t" + count.incrementAndGet(),
                Release.CURRENT,
                Optional.empty()));
  }

  private void follow(Steward steward, Object... script) {
    answers.addAll(List.of(script));
    while (!answers.isEmpty()) {
      try {
        steward.step();
      } catch (StowageException e) {
        assertThat(e.state()).isEqualTo(SILENCE);
      }
    }
  }

  @Test
  void servesOnlyOnceItsInventoryIsTakenAndRegistersAfreshWhenDeclaredDead() {
    Steward steward = steward(Shelf.of(FileStore.in(folder)));
    follow(steward, SILENCE, FIRST, SILENCE);
    assertThat(steward.admitted()).isNotDone();
    follow(steward, CURRENT);
    assertThat(steward.admitted()).isDone();

    steward.oust(FIRST);
    follow(steward, new Member(FIRST.worker(), 2, FIRST.origin()));
    assertThat(steward.admitted()).isNotDone();
    assertThat(tokens).containsExactly("t1", "t1", "t2");
  }

  @Test
  void showsSuspectsAtOnceAndTheRestAPageAtATime() {
    List<FileId> files =
        LongStream.range(0, 5000).mapToObj(attempt -> new FileId(attempt, 0, 0)).toList();
    Shelf shelf =
        new Shelf() {
          @Override
          public List<FileId> list() {
            return files;
          }

          @Override
          public boolean has(FileId file) {
            return true;
          }

          @Override
          public void delete(FileId file) {}
        };
    Verdict quiet = new Verdict(6, List.of(), List.of(), List.of());

    follow(
        steward(shelf),
        FIRST,
        CURRENT,
        new Verdict(5, List.of(), List.of(), List.of(4999L)),
        quiet,
        quiet);

    assertThat(pages).extracting(List::size).containsExactly(500, 501, 500);
    assertThat(pages.get(1)).contains(files.get(500), files.getLast());
  }

  @Test
  void asksForNoNewVerdictUntilItsDeletionsAreConfirmed() {
    Verdict givenUp = new Verdict(5, List.of(), List.of(new FileId(1, 0, 0)), List.of());
    follow(
        steward(Shelf.of(FileStore.in(folder))),
        FIRST,
        CURRENT,
        givenUp,
        SILENCE,
        SILENCE,
        "confirmed",
        new Verdict(6, List.of(), List.of(), List.of()));
    assertThat(calls)
        .endsWith(
            "findGarbage",
            "confirmDiscarded",
            "confirmDiscarded",
            "confirmDiscarded",
            "findGarbage");
  }
}
