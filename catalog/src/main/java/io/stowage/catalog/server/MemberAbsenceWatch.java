package io.stowage.catalog.server;

import com.google.common.base.Throwables;
import io.stowage.catalog.raft.RaftPeerRpcMethods;
import io.stowage.model.error.StowageException;
import io.stowage.protocol.link.PeriodicTask;
import io.stowage.protocol.rpc.RpcStub;
import java.net.ConnectException;
import java.time.Duration;

/**
 * Finds out whether another member is absent. One whose machine refuses connections, or whose
 * replica does not run, seems to have stopped. One that is silent may be paused, cut off or on a
 * hung disk, and could then come back and vote at once, which an exclusion would prevent while a
 * further member is down. So silence counts only after a minute.
 */
final class MemberAbsenceWatch implements AutoCloseable {
  private static final Duration DEADLINE = Duration.ofSeconds(3);
  private static final Duration LONGEST_SILENCE = Duration.ofMinutes(1);
  private static final Duration RETRY = Duration.ofMillis(100);

  private final RpcStub member;
  private final Runnable onChange;
  private final PeriodicTask task = new PeriodicTask("the watch of a member", this::step);
  private volatile boolean isAbsent;
  private volatile boolean answered;
  private Duration silence = Duration.ZERO;

  MemberAbsenceWatch(RpcStub member, Runnable onChange) {
    this.member = member;
    this.onChange = onChange;
  }

  void start() {
    task.start();
  }

  boolean isAbsent() {
    return isAbsent;
  }

  boolean answers() {
    return answered;
  }

  private Duration step() {
    long start = System.nanoTime();
    try {
      answered = member.call(RaftPeerRpcMethods.WATCH, answered, DEADLINE);
      silence = Duration.ZERO;
      note(!answered);
      return answered ? Duration.ZERO : RETRY;
    } catch (StowageException e) {
      Duration pause = answered ? Duration.ZERO : RETRY;
      answered = false;
      // A pause of this process is no silence of the other.
      silence =
          silence
              .plus(pause)
              .plusNanos(Math.min(System.nanoTime() - start, 2 * DEADLINE.toNanos()));
      note(
          isAbsent
              || Throwables.getRootCause(e) instanceof ConnectException
              || silence.compareTo(LONGEST_SILENCE) > 0);
      return pause;
    }
  }

  private void note(boolean absent) {
    if (absent != isAbsent) {
      isAbsent = absent;
      onChange.run();
    }
  }

  @Override
  public void close() {
    task.close();
  }
}
