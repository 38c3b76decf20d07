package io.stowage.gateway.login;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.model.error.StowageException;
import java.net.InetAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** The test decides when each pause ends. */
class PasswordCheckLimiterTest {
  private final Semaphore pausesBegun = new Semaphore(0);
  private final Semaphore pausesOver = new Semaphore(0);
  private final PasswordCheckLimiter limiter =
      new PasswordCheckLimiter(
          () -> {
            pausesBegun.release();
            pausesOver.acquireUninterruptibly();
          });

  @AfterEach
  void endAllPauses() {
    pausesOver.release(1000);
  }

  @Test
  void aPauseHoldsUpItsOwnAddressOnly() {
    var guess = start("10.0.0.1", "ann", false);
    pausesBegun.acquireUninterruptibly();
    var next = start("10.0.0.1", "bob", true);
    for (int host = 2; host < 40; host++) {
      assertThat(start("10.0.0." + host, "ann", true).join()).isEqualTo("ok");
    }
    assertThat(next).isNotDone();
    pausesOver.release();
    assertThat(List.of(guess.join(), next.join())).containsExactly("28P01", "ok");
  }

  @Test
  void guessesAtOneUserAreLimitedAndCostAnotherOnePause() {
    List<CompletableFuture<String>> guesses = new ArrayList<>();
    IntStream.range(0, 30).forEach(_ -> guesses.add(start("10.0.0.1", "ann", false)));
    pausesOver.release(3);
    pausesBegun.acquireUninterruptibly(4);
    assertThat(start("10.0.0.1", "ann", false).join()).isEqualTo("57P03");

    var other = start("10.0.0.1", "bob", true);
    pausesOver.release();
    assertThat(other.join()).isEqualTo("ok");
    assertThat(guesses.stream().filter(CompletableFuture::isDone)).hasSizeLessThanOrEqualTo(4);
  }

  @Test
  void guessesAtManyNamesDoNotKeepOutAUserWhoHasLoggedInBefore() {
    assertThat(start("10.0.0.1", "ann", true).join()).isEqualTo("ok");
    IntStream.range(0, 80)
        .forEach(name -> assertThat(start("10.0.0.1", "user" + name, false)).isNotDone());
    pausesOver.release(3);
    pausesBegun.acquireUninterruptibly(4);
    assertThat(start("10.0.0.1", "ann", true).join()).isEqualTo("ok");

    // A guess at her password still costs a pause, although the address's queue has no room.
    var guess = start("10.0.0.1", "ann", false);
    pausesBegun.acquireUninterruptibly();
    assertThat(guess).isNotDone();
    endAllPauses();
    assertThat(guess.join()).isEqualTo("57P03");
  }

  @Test
  void aBurstOfGoodLoginsBehindOneMistakeIsNotRefused() {
    var mistake = start("10.0.0.1", "ann", false);
    pausesBegun.acquireUninterruptibly();
    var logins = IntStream.range(0, 100).mapToObj(_ -> start("10.0.0.1", "ann", true)).toList();
    pausesOver.release();
    assertThat(mistake.join()).isEqualTo("28P01");
    assertThat(logins).allMatch(login -> login.join().equals("ok"));
  }

  /** Returns once the check has ended, or waits in a queue or a pause. */
  private CompletableFuture<String> start(String address, String user, boolean right) {
    CompletableFuture<String> outcome = new CompletableFuture<>();
    Thread thread =
        Thread.ofPlatform()
            .start(
                () -> {
                  try {
                    limiter.check(InetAddress.ofLiteral(address), user, () -> right);
                    outcome.complete("ok");
                  } catch (StowageException e) {
                    outcome.complete(e.state().code());
                  }
                });
    while (!outcome.isDone() && LockSupport.getBlocker(thread) == null) {
      LockSupport.parkNanos(100_000);
    }
    return outcome;
  }
}
