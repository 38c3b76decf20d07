package io.stowage.acceptance.simulation.catalog;

import io.stowage.acceptance.simulation.machine.SimulationEventLoop;
import io.stowage.catalog.rejoin.RaftLogPosition;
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
final class SimulatedRaftNode {
  private static final Duration ELECTION_TIMEOUT = Duration.ofMillis(900);

  private final SimulationEventLoop simulation;
  private final SimulatedCatalogGroup group;
  private final SimulatedCatalogMember member;
  private final Set<Integer> votes = new HashSet<>();
  private final Map<Integer, Long> acknowledged = new HashMap<>();
  private long leadsIn = -1;
  private long lastHeardFromLeader;
  RaftPersistentState stored;

  SimulatedRaftNode(
      SimulationEventLoop simulation,
      SimulatedCatalogGroup group,
      SimulatedCatalogMember member,
      RaftPersistentState stored) {
    this.simulation = simulation;
    this.group = group;
    this.member = member;
    this.stored = stored;
    this.lastHeardFromLeader = simulation.nanos();
  }

  boolean leads() {
    return leadsIn == stored.term();
  }

  boolean hasHadNoLeaderFor(Duration time) {
    return simulation.nanos() - lastHeardFromLeader > time.toNanos();
  }

  void tick() {
    if (leads()) {
      replicate();
    } else if (hasHadNoLeaderFor(ELECTION_TIMEOUT) && simulation.chance(0.4)) {
      startElection();
    }
  }

  void propose(Runnable effect) {
    stored = stored.withLog(stored.log().then(stored.term(), effect));
    replicate();
  }

  void see(long term) {
    if (term > stored.term()) {
      stored = stored.inTerm(term, RaftPersistentState.NOBODY);
    }
  }

  /** Handles AppendEntries, and replies with the receiver's term. */
  Optional<Long> append(long term, SimulatedLogEntry log) {
    if (!member.standing().acceptsEntries(term)) {
      return Optional.empty();
    }
    see(term);
    if (term == stored.term()) {
      lastHeardFromLeader = simulation.nanos();
      stored = stored.log().startsWith(log) ? stored : stored.withLog(log);
    }
    return Optional.of(stored.term());
  }

  private void startElection() {
    stored = stored.inTerm(stored.term() + 1, member.number());
    lastHeardFromLeader = simulation.nanos();
    votes.clear();
    long term = stored.term();
    RaftLogPosition end = stored.log().position();
    for (int voter = 0; voter < group.size(); voter++) {
      member.call(
          voter, other -> other.raft().vote(member.number(), term, end), yes -> count(term, yes));
    }
  }

  private Optional<Integer> vote(int candidate, long term, RaftLogPosition end) {
    if (!member.standing().votes()) {
      return Optional.empty();
    }
    see(term);
    if (term < stored.term()
        || (stored.votedFor() != RaftPersistentState.NOBODY && stored.votedFor() != candidate)
        || !end.reaches(stored.log().position())) {
      return Optional.empty();
    }
    stored = stored.inTerm(term, candidate);
    lastHeardFromLeader = simulation.nanos();
    return Optional.of(member.number());
  }

  private void count(long term, int voter) {
    if (term == stored.term() && !leads() && votes.add(voter) && votes.size() > group.size() / 2) {
      leadsIn = term;
      acknowledged.clear();
      propose(group::reloadFromSnapshot);
    }
  }

  private void replicate() {
    long term = stored.term();
    SimulatedLogEntry log = stored.log();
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
    if (term == stored.term()) {
      acknowledged.merge(follower, index, Math::max);
      acknowledged.values().stream()
          .sorted(Comparator.reverseOrder())
          .skip(group.size() / 2)
          .findFirst()
          .map(stored.log()::upTo)
          .filter(held -> held.position().term() == term)
          .ifPresent(
              held -> {
                group.commit(held);
                member.answerUpTo(held);
              });
    }
  }
}
