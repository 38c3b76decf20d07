package io.stowage.catalog.rejoin;

import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * One incarnation of a simulated member: the production {@link RejoinProtocol} in front of a
 * textbook Raft. Like Ratis's, its leader never forgets an acknowledgement.
 */
final class SimulatedRaftMember {
  private final RejoinSimulation world;
  private final SimulatedRaftNetwork network;
  private final int self;
  private final long incarnation;
  private final Optional<RejoinProtocol> rejoin;
  private final ExclusionProtocol exclusions;
  private final Set<Integer> votes = new HashSet<>();
  private final Map<Integer, Integer> acknowledged = new HashMap<>();
  private long leadsIn = -1;
  private long lastLed;
  private long roundStarted;
  private long lastTaught;

  SimulatedRaftDisk disk;
  boolean alive = true;

  /** Without rounds of rejoining, the member trusts its disk, as plain Raft does. */
  SimulatedRaftMember(
      RejoinSimulation world, int self, SimulatedRaftDisk disk, List<RejoinRequest.Step> rounds) {
    this.world = world;
    this.self = self;
    this.disk = disk;
    network = world.network;
    incarnation = network.random.nextLong();
    rejoin =
        rounds.isEmpty()
            ? Optional.empty()
            : Optional.of(new RejoinProtocol(self, world.size, incarnation, false, rounds));
    exclusions =
        new ExclusionProtocol(self, world.size, () -> this.disk.term(), () -> this.disk.end());
    lastLed = network.now();
    roundStarted = network.now();
  }

  RejoinStatus status() {
    return rejoin.map(RejoinProtocol::status).orElseGet(RejoinStatus.Voting::new);
  }

  void tick() {
    if (!alive) {
      return;
    }
    switch (status()) {
      case RejoinStatus.Inquiring _ -> inquire(rejoin.orElseThrow());
      case RejoinStatus.CatchingUp catchingUp -> learn(rejoin.orElseThrow(), catchingUp);
      case RejoinStatus.Voting _ when leadsIn == disk.term() -> lead();
      case RejoinStatus.Voting _ when network.now() - lastLed > 60 && network.chance(0.2) ->
          standForElection();
      case RejoinStatus.Voting _ -> {}
    }
    if (world.excludes && !(status() instanceof RejoinStatus.Inquiring)) {
      excludeAbsentMembers();
    }
    network.after(1 + network.random.nextInt(16), this::tick);
  }

  private void excludeAbsentMembers() {
    List<Integer> absent =
        IntStream.range(0, world.size)
            .filter(
                other ->
                    other != self && (!world.member(other).alive || network.seemsDown(self, other)))
            .boxed()
            .toList();
    exclusions
        .announce(absent, status().votes())
        .ifPresent(it -> it.receivers().forEach(receiver -> announce(it.exclusion(), receiver)));
  }

  private void announce(MemberExclusion exclusion, int receiver) {
    call(
        receiver,
        other ->
            Optional.of(exclusion)
                .filter(it -> other.exclusions.witness(it, other.status().votes())),
        it -> exclusions.accepted(it, receiver));
  }

  private <T> void sendRaftMessage(
      int member, Function<SimulatedRaftMember, Optional<T>> request, Consumer<T> onReply) {
    if (!exclusions.excludes(member)) {
      call(
          member,
          other -> other.exclusions.excludes(self) ? Optional.empty() : request.apply(other),
          onReply);
    }
  }

  private void inquire(RejoinProtocol inquiry) {
    if (inquiry.awaited().isEmpty()
        || network.now() - roundStarted > 20 + network.random.nextInt(600)) {
      inquiry.closeRound(network.chance(0.2));
      if (status() instanceof RejoinStatus.CatchingUp) {
        exclusions.inherit(inquiry.excludedEarlier());
        world.rejoinsDuringExclusions += inquiry.excludedEarlier().isEmpty() ? 0 : 1;
      }
      roundStarted = network.now();
      lastTaught = network.now();
    }
    if (status() instanceof RejoinStatus.Inquiring) {
      RejoinRequest rejoinRequest = inquiry.request();
      inquiry
          .awaited()
          .forEach(
              member ->
                  call(
                      member, other -> Optional.of(other.answer(rejoinRequest)), inquiry::receive));
    }
  }

  private RejoinResponse answer(RejoinRequest rejoinRequest) {
    switch (rejoinRequest.step()) {
      case INSPECT -> {}
      case PROMISE -> disk = disk.withMetadata(rejoinRequest.epoch(), disk.blank());
      case FENCE -> see(RaftTermEpochs.fence(rejoinRequest.epoch()));
    }
    return new RejoinResponse(
        rejoinRequest,
        self,
        incarnation,
        RejoinResponse.DiskState.of(status(), disk.blank()),
        Math.max(disk.promised(), RaftTermEpochs.of(disk.term())),
        disk.end(),
        exclusions.witnessed());
  }

  private void learn(RejoinProtocol learner, RejoinStatus.CatchingUp catchingUp) {
    learner.logReaches(disk.end());
    if (status().votes()) {
      disk = disk.withMetadata(0, false);
      world.caughtUp(self);
    } else if (network.now() - lastTaught > 150) {
      learner.startOver("untaught");
      roundStarted = network.now();
    } else {
      network.send(
          self,
          catchingUp.source(),
          () -> world.member(catchingUp.source()).sendLogTo(self, catchingUp));
    }
  }

  private void sendLogTo(int receiver, RejoinStatus.CatchingUp transfer) {
    if (alive && status().maySendLog(transfer, disk.term(), disk.end())) {
      List<Long> entries = somePrefix();
      call(receiver, other -> other.append(transfer.fence(), entries), _ -> world.logTransfers++);
    }
  }

  private void standForElection() {
    disk = disk.inTerm(disk.term() + 1, self);
    lastLed = network.now();
    votes.clear();
    long term = disk.term();
    RaftLogPosition end = disk.end();
    for (int member = 0; member < world.size; member++) {
      sendRaftMessage(member, other -> other.vote(self, term, end), voter -> count(term, voter));
    }
  }

  private Optional<Integer> vote(int candidate, long term, RaftLogPosition end) {
    if (!status().votes()) {
      return Optional.empty();
    }
    see(term);
    if (term < disk.term()
        || (disk.votedFor() != SimulatedRaftDisk.NOBODY && disk.votedFor() != candidate)
        || !end.reaches(disk.end())) {
      return Optional.empty();
    }
    disk = disk.inTerm(term, candidate);
    lastLed = network.now();
    return Optional.of(self);
  }

  private void count(long term, int voter) {
    if (term == disk.term()
        && leadsIn != term
        && votes.add(voter)
        && votes.size() > world.size / 2) {
      leadsIn = term;
      acknowledged.clear();
      world.elected(term, disk.log());
    }
  }

  private void lead() {
    long term = disk.term();
    lastLed = network.now();
    if (disk.end().term() != term || network.chance(0.2)) {
      disk = disk.withLog(Stream.concat(disk.log().stream(), Stream.of(term)).toList());
    }
    for (int member = 0; member < world.size; member++) {
      int follower = member;
      List<Long> entries = somePrefix();
      sendRaftMessage(
          follower,
          other -> other.append(term, entries),
          theirs -> onAppended(follower, term, theirs, entries.size()));
    }
  }

  /** Answers with the receiver's term. */
  private Optional<Long> append(long term, List<Long> entries) {
    if (!status().acceptsEntries(term)) {
      return Optional.empty();
    }
    see(term);
    if (term == disk.term()) {
      lastLed = network.now();
      lastTaught = network.now();
      if (entries.size() > disk.log().size()
          || !disk.log().subList(0, entries.size()).equals(entries)) {
        disk = disk.withLog(entries);
      }
    }
    return Optional.of(disk.term());
  }

  private void onAppended(int follower, long term, long theirs, int length) {
    see(theirs);
    if (term == disk.term()) {
      acknowledged.merge(follower, length, Math::max);
      acknowledged.values().stream()
          .sorted(Comparator.reverseOrder())
          .skip(world.size / 2)
          .findFirst()
          .filter(held -> held > 0 && disk.log().get(held - 1) == term)
          .ifPresent(held -> world.committed(term, disk.log().subList(0, held)));
    }
  }

  private void see(long term) {
    if (term > disk.term()) {
      disk = disk.inTerm(term, SimulatedRaftDisk.NOBODY);
    }
  }

  private List<Long> somePrefix() {
    return network.chance(0.8)
        ? disk.log()
        : disk.log().subList(0, network.random.nextInt(disk.log().size() + 1));
  }

  /**
   * A request reaches whichever incarnation of the member runs when it arrives. The response
   * reaches only this incarnation.
   */
  private <T> void call(
      int member, Function<SimulatedRaftMember, Optional<T>> request, Consumer<T> onReply) {
    network.send(
        self,
        member,
        () ->
            Optional.of(world.member(member))
                .filter(other -> other.alive)
                .flatMap(request)
                .ifPresent(
                    reply ->
                        network.send(
                            member,
                            self,
                            () -> {
                              if (alive) {
                                onReply.accept(reply);
                              }
                            })));
  }
}
