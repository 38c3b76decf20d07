package io.stowage.catalog.rejoin;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Prepares a member to restart while as many others are down as the group can do without.
 *
 * <p>Of three members, A normally cannot rejoin without C. The two may have committed an entry that
 * B never saw, and A may have come back on an old disk. So A rules that out beforehand:
 *
 * <ol>
 *   <li>When A finds C absent, it stops exchanging Raft messages with C. Whatever A helps to commit
 *       from then on is on B too.
 *   <li>A announces that to B, with the end of its log. Once B's log reaches that, B is a
 *       <em>witness</em>: it knows all that A could forget.
 *   <li>If A restarts, the {@link RejoinProtocol} needs only B's answer, and A goes on excluding C.
 *   <li>When C is back, A has B forget the exclusion. Only then does it admit C again.
 * </ol>
 *
 * <p>If C is only silent, it may come back with its vote while B is gone, and A and C must then go
 * on. So such an exclusion is an {@link ExclusionLease}, which also ends when A has not renewed it
 * for a while. It is <em>lasting</em> only if C has stopped, or A is stopping, since that member
 * will need B to rejoin anyway.
 *
 * <p>Of five members, A excludes two, and needs both of the others as witnesses of the same
 * announcement. So either of them can end it. It is a lease even if the two have stopped, since
 * they can rejoin without A, and may then need it for a majority.
 *
 * <p>Nothing is stored, so no old disk can bring an exclusion back. Safety does not depend on
 * whether the excluded members are really absent.
 */
public final class ExclusionProtocol {
  private final int self;
  private final int members;
  private final LongSupplier term;
  private final Supplier<RaftLogPosition> logEnd;
  private final Supplier<IncarnationTime> clock;
  private final Map<Integer, ExclusionLease> witnessed = new TreeMap<>();

  /** The uptime with which each witness has last accepted what is announced. */
  private final Map<Integer, Long> acceptedAt = new TreeMap<>();

  private volatile List<Integer> excluded = List.of();

  /** Whether the witnesses may all hold a lasting exclusion. */
  private boolean lasting;

  private boolean stopping;
  private IncarnationTime renewed;
  private @Nullable MemberExclusion announced;
  private long serial;

  public ExclusionProtocol(
      int self,
      int members,
      LongSupplier term,
      Supplier<RaftLogPosition> logEnd,
      Supplier<IncarnationTime> clock) {
    this.self = self;
    this.members = members;
    this.term = term;
    this.logEnd = logEnd;
    this.clock = clock;
    renewed = clock.get();
  }

  public boolean excludes(int member) {
    return excluded.contains(member);
  }

  /** Takes over an earlier incarnation's exclusion. To be called before entries are accepted. */
  public synchronized void inherit(Optional<MemberExclusion> earlier) {
    excluded = earlier.map(MemberExclusion::excluded).orElse(List.of());
    lasting = earlier.filter(MemberExclusion::lasting).isPresent();
    renewed = clock.get();
    announced = null;
  }

  /** Whether {@link #announce} may have anything to say while these members are absent. */
  public boolean isInUse(List<Integer> absent) {
    return !excluded.isEmpty() || (!absent.isEmpty() && absent.size() == members / 2);
  }

  /**
   * Returns what is to be sent now, by receiver. It must not be called while this member is
   * inquiring, or while it handles another's Raft message.
   *
   * @param absent in ascending order
   * @param anyStopped whether one of those seems to have stopped, and not just to be silent
   */
  public synchronized Map<Integer, ExclusionLease> announce(
      List<Integer> absent, boolean anyStopped, boolean votes) {
    List<Integer> wanted = excluded.isEmpty() || excluded.equals(absent) ? absent : List.of();
    // Until it votes, its log may lack entries that it has helped to commit.
    if (stopping || !isInUse(absent) || (!wanted.isEmpty() && !votes)) {
      return Map.of();
    }
    if (!wanted.isEmpty()) {
      excluded = wanted;
      renewed = clock.get();
    } else if (votes && !lasting && ExclusionLease.hasRunOut(renewed, clock.get())) {
      excluded = List.of();
      announced = null;
      return Map.of();
    }
    long now = term.getAsLong();
    boolean lasts = members == 3 && anyStopped && !wanted.isEmpty();
    if (announced == null
        || announced.term() != now
        || !announced.excluded().equals(wanted)
        || announced.lasting() != lasts) {
      return begin(new MemberExclusion(self, now, ++serial, wanted, logEnd.get(), lasts));
    }
    return messagesOf(announced);
  }

  /**
   * Returns what is to be sent as this incarnation ends, so that the next may begin at any time.
   */
  public synchronized Map<Integer, ExclusionLease> announceStop() {
    stopping = true;
    if (announced == null || announced.excluded().isEmpty() || announced.lasting()) {
      return Map.of();
    }
    return begin(
        new MemberExclusion(self, announced.term(), ++serial, excluded, announced.log(), true));
  }

  private Map<Integer, ExclusionLease> begin(MemberExclusion exclusion) {
    announced = exclusion;
    lasting |= exclusion.lasting();
    acceptedAt.clear();
    return messagesOf(exclusion);
  }

  private Map<Integer, ExclusionLease> messagesOf(MemberExclusion exclusion) {
    Map<Integer, ExclusionLease> messages = new TreeMap<>();
    for (int member = 0; member < members; member++) {
      boolean isSettled = exclusion.lasting() && acceptedAt.containsKey(member);
      if (member != self && !excludes(member) && !isSettled) {
        messages.put(
            member,
            new ExclusionLease(exclusion, acceptedAt.getOrDefault(member, 0L), renewed.wall()));
      }
    }
    return messages;
  }

  /** Takes note that a receiver has accepted this member's announcement. */
  public synchronized void accepted(MemberExclusion exclusion, int receiver, long itsUptime) {
    if (exclusion.equals(announced)) {
      acceptedAt.merge(receiver, itsUptime, Math::max);
      excluded = exclusion.excluded();
      lasting = exclusion.lasting();
    }
  }

  /**
   * Takes another member's announcement, and returns this member's uptime if it is accepted. One of
   * an earlier term is not, since its sender may have restarted meanwhile, and been told of no
   * exclusion.
   */
  public synchronized OptionalLong witness(ExclusionLease lease, boolean votes) {
    MemberExclusion exclusion = lease.exclusion();
    ExclusionLease known = witnessed.getOrDefault(exclusion.member(), lease);
    boolean canVouch =
        votes && exclusion.term() == term.getAsLong() && logEnd.get().reaches(exclusion.log());
    if (MemberExclusion.OLDEST_FIRST.compare(exclusion, known.exclusion()) < 0
        || !(canVouch || exclusion.excluded().isEmpty())) {
      return OptionalLong.empty();
    }
    long since = Math.max(known.witnessUptime(), lease.witnessUptime());
    witnessed.put(exclusion.member(), new ExclusionLease(exclusion, since, lease.sentAt()));
    return OptionalLong.of(clock.get().uptime());
  }

  /** The latest announcement that it has accepted of each member. */
  public synchronized List<ExclusionLease> witnessed() {
    return List.copyOf(witnessed.values());
  }
}
