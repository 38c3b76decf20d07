package io.stowage.acceptance.simulation.catalog;

import io.stowage.acceptance.simulation.machine.World;
import io.stowage.catalog.rejoin.Position;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * A textbook Raft for one incarnation of a member. It votes and accepts entries only as far as the
 * rejoin protocol allows. Like Ratis's leader, it never forgets an acknowledgement.
 */
final class Raft {
  private static final Duration ELECTION_TIMEOUT = Duration.ofMillis(900);

  private final World world;
  private final Group group;
  private final Member member;
  private final Set<Integer> votes = new HashSet<>();
  private final Map<Integer, Long> acknowledged = new HashMap<>();
  private long leadsIn = -1;
  private long lastLed;
  Folder folder;

  Raft(World world, Group group, Member member, Folder folder) {
    this.world = world;
    this.group = group;
    this.member = member;
    this.folder = folder;
    this.lastLed = world.nanos();
  }

  boolean leads() {
    return leadsIn == folder.term();
  }

  boolean isUnledFor(Duration time) {
    return world.nanos() - lastLed > time.toNanos();
  }

  void tick() {
    if (leads()) {
      replicate();
    } else if (isUnledFor(ELECTION_TIMEOUT) && world.chance(0.4)) {
      stand();
    }
  }

  void propose(Runnable effect) {
    folder = folder.withLog(folder.log().then(folder.term(), effect));
    replicate();
  }

  void see(long term) {
    if (term > folder.term()) {
      folder = folder.inTerm(term, Folder.NOBODY);
    }
  }

  /** Handles AppendEntries, and replies with the receiver's term. */
  Optional<Long> append(long term, Entry log) {
    if (!member.standing().acceptsEntries(term)) {
      return Optional.empty();
    }
    see(term);
    if (term == folder.term()) {
      lastLed = world.nanos();
      folder = folder.log().startsWith(log) ? folder : folder.withLog(log);
    }
    return Optional.of(folder.term());
  }

  private void stand() {
    folder = folder.inTerm(folder.term() + 1, member.number());
    lastLed = world.nanos();
    votes.clear();
    long term = folder.term();
    Position end = folder.log().position();
    for (int voter = 0; voter < group.size(); voter++) {
      member.call(
          voter, other -> other.raft().vote(member.number(), term, end), yes -> count(term, yes));
    }
  }

  private Optional<Integer> vote(int candidate, long term, Position end) {
    if (!member.standing().votes()) {
      return Optional.empty();
    }
    see(term);
    if (term < folder.term()
        || (folder.votedFor() != Folder.NOBODY && folder.votedFor() != candidate)
        || !end.reaches(folder.log().position())) {
      return Optional.empty();
    }
    folder = folder.inTerm(term, candidate);
    lastLed = world.nanos();
    return Optional.of(member.number());
  }

  private void count(long term, int voter) {
    if (term == folder.term() && !leads() && votes.add(voter) && votes.size() > group.size() / 2) {
      leadsIn = term;
      acknowledged.clear();
      propose(group::reloadFromSnapshot);
    }
  }

  private void replicate() {
    long term = folder.term();
    Entry log = folder.log();
    for (int number = 0; number < group.size(); number++) {
      int follower = number;
      member.call(
          follower,
          other -> other.raft().append(term, log),
          theirs -> onAppended(follower, term, theirs, log.position().index()));
    }
  }

  private void onAppended(int follower, long term, long theirs, long index) {
    see(theirs);
    if (term == folder.term()) {
      acknowledged.merge(follower, index, Math::max);
      acknowledged.values().stream()
          .sorted(Comparator.reverseOrder())
          .skip(group.size() / 2)
          .findFirst()
          .map(folder.log()::upTo)
          .filter(held -> held.position().term() == term)
          .ifPresent(
              held -> {
                group.commit(held);
                member.answerUpTo(held);
              });
    }
  }
}
