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
import java.util.stream.Stream;

/**
 * One incarnation of a simulated member: the production {@link Rejoin} in front of a textbook Raft.
 * Like Ratis's, its leader never forgets an acknowledgement.
 */
final class SimulatedMember {
  private final Simulation world;
  private final Network network;
  private final int self;
  private final long life;
  private final Optional<Rejoin> rejoin;
  private final Set<Integer> votes = new HashSet<>();
  private final Map<Integer, Integer> acknowledged = new HashMap<>();
  private long leadsIn = -1;
  private long lastLed;
  private long roundStarted;
  private long lastTaught;

  Disk disk;
  boolean alive = true;

  /** Without rounds of rejoining, the member trusts its disk, as plain Raft does. */
  SimulatedMember(Simulation world, int self, Disk disk, List<Question.Step> rounds) {
    this.world = world;
    this.self = self;
    this.disk = disk;
    network = world.network;
    life = network.random.nextLong();
    rejoin =
        rounds.isEmpty()
            ? Optional.empty()
            : Optional.of(new Rejoin(self, world.size, life, false, rounds));
    lastLed = network.now();
    roundStarted = network.now();
  }

  Standing standing() {
    return rejoin.map(Rejoin::standing).orElseGet(Standing.Voting::new);
  }

  void tick() {
    if (!alive) {
      return;
    }
    switch (standing()) {
      case Standing.Inquiring _ -> inquire(rejoin.orElseThrow());
      case Standing.Learning learning -> learn(rejoin.orElseThrow(), learning);
      case Standing.Voting _ when leadsIn == disk.term() -> lead();
      case Standing.Voting _ when network.now() - lastLed > 60 && network.chance(0.2) -> stand();
      case Standing.Voting _ -> {}
    }
    network.after(1 + network.random.nextInt(16), this::tick);
  }

  private void inquire(Rejoin inquiry) {
    if (inquiry.awaited().isEmpty()
        || network.now() - roundStarted > 20 + network.random.nextInt(600)) {
      inquiry.closeRound(network.chance(0.2));
      roundStarted = network.now();
      lastTaught = network.now();
    }
    if (standing() instanceof Standing.Inquiring) {
      Question question = inquiry.question();
      inquiry
          .awaited()
          .forEach(
              member -> call(member, other -> Optional.of(other.answer(question)), inquiry::hear));
    }
  }

  private Report answer(Question question) {
    switch (question.step()) {
      case LOOK -> {}
      case PROMISE -> disk = disk.withCard(question.epoch(), disk.blank());
      case FENCE -> see(Epochs.fence(question.epoch()));
    }
    return new Report(
        question,
        self,
        life,
        Report.Memory.of(standing(), disk.blank()),
        Math.max(disk.promised(), Epochs.of(disk.term())),
        disk.end());
  }

  private void learn(Rejoin learner, Standing.Learning learning) {
    learner.logReaches(disk.end());
    if (standing().votes()) {
      disk = disk.withCard(0, false);
      world.caughtUp(self);
    } else if (network.now() - lastTaught > 150) {
      learner.startOver("untaught");
      roundStarted = network.now();
    } else {
      network.send(
          self, learning.tutor(), () -> world.member(learning.tutor()).teach(self, learning));
    }
  }

  private void teach(int pupil, Standing.Learning lesson) {
    if (alive && standing().mayTeach(lesson, disk.term(), disk.end())) {
      List<Long> entries = somePrefix();
      call(pupil, other -> other.append(lesson.fence(), entries), _ -> world.lessons++);
    }
  }

  private void stand() {
    disk = disk.inTerm(disk.term() + 1, self);
    lastLed = network.now();
    votes.clear();
    long term = disk.term();
    Position end = disk.end();
    for (int member = 0; member < world.size; member++) {
      call(member, other -> other.vote(self, term, end), voter -> count(term, voter));
    }
  }

  private Optional<Integer> vote(int candidate, long term, Position end) {
    if (!standing().votes()) {
      return Optional.empty();
    }
    see(term);
    if (term < disk.term()
        || (disk.votedFor() != Disk.NOBODY && disk.votedFor() != candidate)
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
      call(
          follower,
          other -> other.append(term, entries),
          theirs -> onAppended(follower, term, theirs, entries.size()));
    }
  }

  /** Answers with the receiver's term. */
  private Optional<Long> append(long term, List<Long> entries) {
    if (!standing().acceptsEntries(term)) {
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
      disk = disk.inTerm(term, Disk.NOBODY);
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
      int member, Function<SimulatedMember, Optional<T>> request, Consumer<T> onReply) {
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
