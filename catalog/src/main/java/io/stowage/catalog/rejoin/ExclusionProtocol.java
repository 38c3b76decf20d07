package io.stowage.catalog.rejoin;

import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;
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
 * <p>Of five members, A excludes two, and needs both of the others as witnesses of the same
 * announcement. So either of them can end it. Nothing is stored, so no old disk can bring an
 * exclusion back. Safety depends on no clock, and not on whether the excluded members are really
 * absent. So an exclusion never ends by itself: a witness that was not told would still vouch for
 * it.
 */
public final class ExclusionProtocol {
  /** An announcement, and the members that have yet to accept it. */
  public record Announcement(MemberExclusion exclusion, List<Integer> receivers) {}

  private final int self;
  private final int members;
  private final LongSupplier term;
  private final Supplier<RaftLogPosition> logEnd;
  private final Map<Integer, MemberExclusion> witnessed = new TreeMap<>();
  private final Set<Integer> acceptedBy = new HashSet<>();
  private volatile List<Integer> excluded = List.of();
  private @Nullable MemberExclusion announced;
  private long serial;

  public ExclusionProtocol(
      int self, int members, LongSupplier term, Supplier<RaftLogPosition> logEnd) {
    this.self = self;
    this.members = members;
    this.term = term;
    this.logEnd = logEnd;
  }

  public boolean excludes(int member) {
    return excluded.contains(member);
  }

  /** Takes over an earlier incarnation's exclusion. To be called before entries are accepted. */
  public synchronized void inherit(List<Integer> earlier) {
    excluded = earlier;
    announced = null;
  }

  /** Whether {@link #announce} may have anything to say while these members are absent. */
  public boolean isInUse(List<Integer> absent) {
    return !excluded.isEmpty() || (!absent.isEmpty() && absent.size() == members / 2);
  }

  /**
   * Returns what is to be sent now, if anything. It must not be called while this member is
   * inquiring, or while it handles another's Raft message.
   *
   * @param absent in ascending order
   */
  public synchronized Optional<Announcement> announce(List<Integer> absent, boolean votes) {
    List<Integer> wanted = excluded.isEmpty() || excluded.equals(absent) ? absent : List.of();
    // Until it votes, its log may lack entries that it has helped to commit.
    if (!isInUse(absent) || (!wanted.isEmpty() && !votes)) {
      return Optional.empty();
    }
    if (!wanted.isEmpty()) {
      excluded = wanted;
    }
    long now = term.getAsLong();
    if (announced == null || announced.term() != now || !announced.excluded().equals(wanted)) {
      announced = new MemberExclusion(self, now, ++serial, wanted, logEnd.get());
      acceptedBy.clear();
    }
    List<Integer> receivers =
        IntStream.range(0, members)
            .filter(member -> member != self && !excludes(member) && !acceptedBy.contains(member))
            .boxed()
            .toList();
    return Optional.of(new Announcement(announced, receivers));
  }

  /** Takes note that a receiver has accepted this member's announcement. */
  public synchronized void accepted(MemberExclusion exclusion, int receiver) {
    if (exclusion.equals(announced)) {
      acceptedBy.add(receiver);
      excluded = exclusion.excluded();
    }
  }

  /**
   * Takes another member's announcement, and returns whether it is accepted. One of an earlier term
   * is not, since its sender may have restarted meanwhile, and been told of no exclusion.
   */
  public synchronized boolean witness(MemberExclusion exclusion, boolean votes) {
    MemberExclusion known = witnessed.getOrDefault(exclusion.member(), exclusion);
    boolean canVouch =
        votes && exclusion.term() == term.getAsLong() && logEnd.get().reaches(exclusion.log());
    if (MemberExclusion.OLDEST_FIRST.compare(exclusion, known) < 0
        || !(canVouch || exclusion.excluded().isEmpty())) {
      return false;
    }
    witnessed.put(exclusion.member(), exclusion);
    return true;
  }

  /** The latest announcement that it has accepted of each member. */
  public synchronized List<MemberExclusion> witnessed() {
    return List.copyOf(witnessed.values());
  }
}
