package io.stowage.catalog.server;

import com.google.common.base.Throwables;
import io.stowage.catalog.raft.RaftPeerRpcMethods;
import io.stowage.model.error.StowageException;
import io.stowage.protocol.link.PeriodicTask;
import io.stowage.protocol.rpc.RpcStub;
import java.net.ConnectException;
import java.time.Duration;

/** Finds out whether another member takes part, is silent, or has stopped. */
final class MemberAbsenceWatch implements AutoCloseable {
  enum Presence {
    PRESENT,
    /** It may be dead, but also paused, cut off or on a hung disk, and then still has its vote. */
    SILENT,
    /** Its machine refuses connections, or its replica does not run, as on a full disk. */
    STOPPED
  }

  private static final Duration DEADLINE = Duration.ofSeconds(3);
  private static final Duration LONGEST_SILENCE = Duration.ofSeconds(9);
  private static final Duration RETRY = Duration.ofMillis(100);

  private final RpcStub member;
  private final Runnable onChange;
  private final PeriodicTask task = new PeriodicTask("the watch of a member", this::step);
  private volatile Presence presence = Presence.PRESENT;
  private volatile boolean answered;
  private Duration silence = Duration.ZERO;

  MemberAbsenceWatch(RpcStub member, Runnable onChange) {
    this.member = member;
    this.onChange = onChange;
  }

  void start() {
    task.start();
  }

  Presence presence() {
    return presence;
  }

  boolean answers() {
    return answered;
  }

  private Duration step() {
    long start = System.nanoTime();
    try {
      answered = member.call(RaftPeerRpcMethods.WATCH, answered, DEADLINE);
      silence = Duration.ZERO;
      note(answered ? Presence.PRESENT : Presence.STOPPED);
      return answered ? Duration.ZERO : RETRY;
    } catch (StowageException e) {
      Duration pause = answered ? Duration.ZERO : RETRY;
      answered = false;
      // A pause of this process is no silence of the other.
      silence =
          silence.plus(pause).plusNanos(Math.min(System.nanoTime() - start, DEADLINE.toNanos()));
      if (Throwables.getRootCause(e) instanceof ConnectException) {
        note(Presence.STOPPED);
      } else if (presence == Presence.PRESENT && silence.compareTo(LONGEST_SILENCE) > 0) {
        note(Presence.SILENT);
      }
      return pause;
    }
  }

  private void note(Presence now) {
    if (now != presence) {
      presence = now;
      onChange.run();
    }
  }

  @Override
  public void close() {
    task.close();
  }
}
