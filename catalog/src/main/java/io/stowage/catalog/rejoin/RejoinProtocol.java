package io.stowage.catalog.rejoin;

import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Takes a catalog member that has just started to the point where it may vote again.
 *
 * <p>Raft trusts a member to remember its votes and the entries that it acknowledged. An old disk
 * looks like a good one, so a member that starts trusts neither. For example, members A and B
 * commit entry 7 while C is down, and B then restarts on last week's disk. In plain Raft, B and C
 * can now elect C, and entry 7 is lost. Here B does the following instead.
 *
 * <ol>
 *   <li>It asks all members for their epoch (see {@link RaftTermEpochs}) and the end of their log.
 *       Say the highest epoch is 4. B cannot have taken part in a later one.
 *   <li>It has all members promise epoch 5 on disk, so that the next member to rejoin chooses a
 *       later one.
 *   <li>It has all members raise their term to the fence of epoch 5. Any vote or acknowledgement
 *       that B has forgotten belongs to an earlier term, and no longer counts.
 *   <li>It catches up with the best log among the responses, which is A's and has entry 7. Only
 *       then does it vote.
 * </ol>
 *
 * <p>If A does not answer, B waits, unless it had {@linkplain ExclusionProtocol excluded} A. The
 * protocol is safe as long as the silent members and those with bad disks are together a minority,
 * because then one of the responders knows whatever a majority knew. Each request is sent in two
 * rounds, and a member counts only if it answers every round without restarting. Otherwise the
 * responses could come one by one from members that each lose their disk in turn.
 */
public final class RejoinProtocol {
  static final List<RejoinRequest.Step> ROUNDS =
      Arrays.stream(RejoinRequest.Step.values()).flatMap(step -> Stream.of(step, step)).toList();

  private final int self;
  private final int members;
  private final long incarnation;
  private final boolean founding;
  private final List<RejoinRequest.Step> rounds;
  private final SortedMap<Integer, RejoinResponse> earlier = new TreeMap<>();
  private final SortedMap<Integer, RejoinResponse> answers = new TreeMap<>();
  private RejoinStatus status = new RejoinStatus.Inquiring("asking the other members");
  private int asked;
  private int round;
  private long epoch;

  /**
   * Starts the protocol for one incarnation of a member.
   *
   * @param self from 0 up to {@code members}
   * @param founding whether an operator has said that this is a new or a restored cluster
   */
  public RejoinProtocol(int self, int members, long incarnation, boolean founding) {
    this(self, members, incarnation, founding, ROUNDS);
  }

  RejoinProtocol(
      int self, int members, long incarnation, boolean founding, List<RejoinRequest.Step> rounds) {
    this.self = self;
    this.members = members;
    this.incarnation = incarnation;
    this.founding = founding;
    this.rounds = rounds;
  }

  public RejoinStatus status() {
    return status;
  }

  /** The request of the current round, while the status is inquiring. */
  public RejoinRequest request() {
    return new RejoinRequest(incarnation, asked, rounds.get(round), epoch);
  }

  /** The members that have yet to respond in this round. */
  public List<Integer> awaited() {
    return IntStream.range(0, members)
        .filter(
            member -> (round == 0 || earlier.containsKey(member)) && !answers.containsKey(member))
        .boxed()
        .toList();
  }

  public void receive(RejoinResponse response) {
    RejoinResponse before = earlier.get(response.member());
    boolean sameLife =
        round == 0 || (before != null && before.incarnation() == response.incarnation());
    if (status instanceof RejoinStatus.Inquiring
        && response.request().equals(request())
        && sameLife) {
      answers.putIfAbsent(response.member(), response);
    }
  }

  /**
   * Ends the round with the responses received so far. If they are too few, it starts over and
   * returns false.
   *
   * @param patient whether to keep waiting for silent members as long as going on would mean
   *     trusting a disk that may be old
   */
  public boolean closeRound(boolean patient) {
    if (!answers.containsKey(self) || !hasEnoughResponses(patient)) {
      startOver(describeMissingQuorum());
      return false;
    }
    if (rounds.get(round) == RejoinRequest.Step.INSPECT) {
      epoch = 1 + answers.values().stream().mapToLong(RejoinResponse::epoch).max().orElseThrow();
    }
    earlier.clear();
    earlier.putAll(answers);
    answers.clear();
    asked++;
    if (round + 1 < rounds.size()) {
      round++;
    } else {
      RejoinResponse best =
          Collections.max(
              earlier.values(),
              Comparator.comparing(RejoinResponse::log).thenComparing(RejoinResponse::diskState));
      status = new RejoinStatus.CatchingUp(RaftTermEpochs.fence(epoch), best.log(), best.member());
    }
    return true;
  }

  /**
   * The members that an earlier incarnation left excluded. It is known once the rounds are over.
   */
  public List<Integer> excludedEarlier() {
    return latestExclusion(earlier.values()).map(MemberExclusion::excluded).orElse(List.of());
  }

  /** Reports how far the member's own log is now synced to disk. */
  public void logReaches(RaftLogPosition synced) {
    if (status instanceof RejoinStatus.CatchingUp catchingUp && synced.reaches(catchingUp.goal())) {
      status = new RejoinStatus.Voting();
    }
  }

  /**
   * Restarts the protocol, as when neither a leader nor another member sends the missing entries.
   */
  public void startOver(String reason) {
    status = new RejoinStatus.Inquiring(reason);
    earlier.clear();
    answers.clear();
    asked++;
    round = 0;
  }

  private boolean hasEnoughResponses(boolean patient) {
    int silent = members - answers.size();
    // A lone member elects itself without waiting for this protocol, and so writes to its log.
    if (silent == 0
        && founding
        && (members == 1
            || answers.values().stream()
                .allMatch(response -> RaftTermEpochs.of(response.log().term()) == 0))) {
      return true;
    }
    if (latestExclusion(answers.values()).filter(this::hasAllWitnesses).isPresent()) {
      return true;
    }
    long doubtful =
        patient && silent > 0
            ? answers.size() - count(RejoinResponse.DiskState.CAUGHT_UP)
            : members > 1 ? 1 : 0;
    return silent + Math.max(count(RejoinResponse.DiskState.BLANK), doubtful) <= members / 2;
  }

  private Optional<MemberExclusion> latestExclusion(Collection<RejoinResponse> responses) {
    return responses.stream()
        .flatMap(response -> response.exclusions().stream())
        .filter(exclusion -> exclusion.member() == self)
        .max(MemberExclusion.OLDEST_FIRST);
  }

  private boolean hasAllWitnesses(MemberExclusion exclusion) {
    long witnesses =
        answers.values().stream()
            .filter(response -> response.exclusions().contains(exclusion))
            .count();
    return !exclusion.excluded().isEmpty()
        && 1 + witnesses + exclusion.excluded().size() == members;
  }

  private String describeMissingQuorum() {
    long blank = count(RejoinResponse.DiskState.BLANK);
    if (blank > members / 2 && !founding) {
      return "%d of %d members have empty folders, and empty disks never start a cluster; bring back their disks, or restore a backup"
          .formatted(blank, members);
    }
    if (answers.size() == members) {
      return "%d of %d members have empty folders, but the others have been written to; empty those too for a new or restored cluster"
          .formatted(blank, members);
    }
    return "only %d of %d members answer, too few to be sure that no write is lost; start the others, if need be on empty folders"
        .formatted(answers.size(), members);
  }

  private long count(RejoinResponse.DiskState diskState) {
    return answers.values().stream().filter(response -> response.diskState() == diskState).count();
  }
}
