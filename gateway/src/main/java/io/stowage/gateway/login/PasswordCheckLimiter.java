package io.stowage.gateway.login;

import com.google.common.base.Ascii;
import com.google.common.base.Suppliers;
import com.google.common.cache.CacheBuilder;
import com.google.common.util.concurrent.Uninterruptibles;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import java.net.InetAddress;
import java.time.Duration;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.Map;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * Slows and logs the guessing of passwords, at the SQL port and the HTTP port together. An address
 * has one password checked at a time, with a pause after a wrong one.
 *
 * <p>Nobody else is locked out. Each address has a queue of its own, in which each user name holds
 * one place at most. So while 16 guesses at ann's password wait, bob at the same address waits for
 * one pause, and ann at another address for none. A user who has logged in from an address before
 * does not wait for the guesses at other names at all, however many they are.
 */
final class PasswordCheckLimiter {
  private static final System.Logger LOGGER =
      System.getLogger(PasswordCheckLimiter.class.getName());
  private static final Duration PAUSE_AFTER_FAILURE = Duration.ofMillis(250);

  /** A queue is limited only after so many failures, so a burst of good logins is never refused. */
  private static final int FAILURES_TOLERATED = 2;

  private static final int MOST_WAITING_FOR_USER = 16;
  private static final int MOST_WAITING_FOR_ADDRESS = 64;
  private static final int MOST_KNOWN_LOGINS = 10_000;
  private static final int LOG_LINES_PER_SECOND = 20;
  private static final int LONGEST_LOGGED_NAME = 64;

  /** It exists while a check is in it. All but the lock is guarded by the limiter. */
  private static final class CheckQueue {
    final ReentrantLock turn = new ReentrantLock(true);
    int checks;
    int failures;
  }

  private final Map<String, CheckQueue> queues = new HashMap<>();

  /** The pairs of address and user that have logged in lately. */
  private final Map<String, Boolean> known =
      CacheBuilder.newBuilder().maximumSize(MOST_KNOWN_LOGINS).<String, Boolean>build().asMap();

  private final Runnable pause;
  private long logSecond;
  private int loggedInSecond;
  private long unlogged;

  PasswordCheckLimiter() {
    this(() -> Uninterruptibles.sleepUninterruptibly(PAUSE_AFTER_FAILURE));
  }

  PasswordCheckLimiter(Runnable pause) {
    this.pause = pause;
  }

  /** Returns only if the password is right. */
  void check(InetAddress client, String user, BooleanSupplier isRight) {
    String login = sourceOf(client) + " " + user;
    Supplier<Boolean> verdict = Suppliers.memoize(isRight::getAsBoolean);
    if (!inTurn(
        login,
        MOST_WAITING_FOR_USER,
        () ->
            (known.containsKey(login) && verdict.get())
                || inTurnOfAddress(client, user, verdict))) {
      throw new StowageException(
          SqlState.INVALID_PASSWORD,
          "password authentication failed for user \"%s\"".formatted(user));
    }
    known.put(login, true);
  }

  private boolean inTurnOfAddress(InetAddress client, String user, Supplier<Boolean> verdict) {
    BooleanSupplier judge =
        () -> {
          if (verdict.get()) {
            return true;
          }
          log(client, user);
          pause.run();
          return false;
        };
    try {
      return inTurn(sourceOf(client), MOST_WAITING_FOR_ADDRESS, judge);
    } catch (StowageException refusal) {
      // Of a known user, this too says that the password is wrong, so it must not come at once.
      pause.run();
      throw refusal;
    }
  }

  private boolean inTurn(String key, int mostWaiting, BooleanSupplier check) {
    CheckQueue queue = enter(key, mostWaiting);
    boolean failed = false;
    queue.turn.lock();
    try {
      failed = !check.getAsBoolean();
      return !failed;
    } finally {
      leave(key, queue, failed);
      queue.turn.unlock();
    }
  }

  private synchronized CheckQueue enter(String key, int mostWaiting) {
    CheckQueue queue = queues.computeIfAbsent(key, _ -> new CheckQueue());
    if (queue.failures > FAILURES_TOLERATED && queue.checks > mostWaiting) {
      throw new StowageException(
          SqlState.CANNOT_CONNECT_NOW,
          "too many wrong passwords have come from this address; try again later");
    }
    queue.checks++;
    return queue;
  }

  private synchronized void leave(String key, CheckQueue queue, boolean failed) {
    queue.failures += failed ? 1 : 0;
    if (--queue.checks == 0) {
      queues.remove(key);
    }
  }

  private synchronized void log(InetAddress client, String user) {
    long second = Duration.ofNanos(System.nanoTime()).toSeconds();
    loggedInSecond = second == logSecond ? loggedInSecond + 1 : 1;
    logSecond = second;
    if (loggedInSecond > LOG_LINES_PER_SECOND) {
      unlogged++;
      return;
    }
    // The name is the client's own text, and must not pass for another line or address.
    String name =
        Ascii.truncate(user, LONGEST_LOGGED_NAME, "...").replaceAll("[\\p{C}\\p{Z}\"]", "?");
    LOGGER.log(
        System.Logger.Level.WARNING,
        "password authentication failed for user \"%s\" from %s%s"
            .formatted(
                name,
                client.getHostAddress(),
                unlogged == 0 ? "" : "; %d earlier failures were not logged".formatted(unlogged)));
    unlogged = 0;
  }

  /** Under IPv6 one host can choose among all the addresses that share their first 8 bytes. */
  private static String sourceOf(InetAddress client) {
    byte[] address = client.getAddress();
    return HexFormat.of().formatHex(address, 0, Math.min(address.length, Long.BYTES));
  }
}
