package io.stowage.catalog.server;

import io.stowage.catalog.raft.CatalogRaftGroup;
import io.stowage.catalog.raft.RaftPeerRpcMethods;
import io.stowage.catalog.time.CatalogTime;
import io.stowage.catalog.time.JumpDetectingClock;
import io.stowage.catalog.time.RemoteClockReading;
import io.stowage.protocol.rpc.NodeAddress;
import io.stowage.protocol.rpc.RpcStub;
import io.stowage.protocol.rpc.RpcTransport;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;

/**
 * The time by the clocks of a majority of the members. It asks the others in the background, so no
 * command waits for them.
 */
final class QuorumClock {
  private static final long ASK_EVERY_MS = 1000;
  private static final Duration DEADLINE = Duration.ofSeconds(10);

  /** This member's own monotonic clock is trusted to carry another's reading this far forward. */
  private static final long SAMPLE_LIFE_MS = 60_000;

  /** The best recent reading of a member, and when that member last answered. */
  private record Sample(RemoteClockReading reading, long receivedAt) {}

  private final JumpDetectingClock local =
      new JumpDetectingClock(InstantSource.system(), QuorumClock::monotonic);
  private final List<RpcStub> others;
  private final int majority;
  private final Map<Integer, Sample> samples = new ConcurrentHashMap<>();
  private final AtomicBoolean wasAsked = new AtomicBoolean();
  private long askedAt = monotonic() - ASK_EVERY_MS;

  QuorumClock(CatalogRaftGroup group, RpcTransport transport) {
    others =
        IntStream.range(0, group.members().size())
            .filter(member -> member != group.self())
            .mapToObj(
                member ->
                    new RpcStub(transport, group.members().get(member), RaftPeerRpcMethods.SERVICE))
            .toList();
    majority = group.majority();
  }

  /** Whether a call to this member has been answered within the last two rounds of asking. */
  boolean canCall(NodeAddress member) {
    return samples.entrySet().stream()
        .anyMatch(
            sample ->
                others.get(sample.getKey()).address().equals(member)
                    && monotonic() - sample.getValue().receivedAt() < 2 * ASK_EVERY_MS);
  }

  /** Whether any other member has asked for this one's time since the last call of this method. */
  boolean takeWasAsked() {
    return wasAsked.getAndSet(false);
  }

  /** Answers another member. */
  CatalogTime localReading() {
    wasAsked.set(true);
    return local.read();
  }

  /** To be called a few times a second, by one thread. */
  void refresh() {
    if (monotonic() - askedAt < ASK_EVERY_MS && now().isPresent()) {
      return;
    }
    askedAt = monotonic();
    IntStream.range(0, others.size()).forEach(this::ask);
  }

  /** Empty unless a majority has answered lately. */
  Optional<CatalogTime> now() {
    List<CatalogTime> readings = new ArrayList<>(List.of(local.read()));
    for (Sample sample : samples.values()) {
      long age = monotonic() - sample.receivedAt();
      if (Math.abs(age) < SAMPLE_LIFE_MS) {
        readings.add(sample.reading().at(monotonic()));
      }
    }
    return readings.size() < majority
        ? Optional.empty()
        : Optional.of(CatalogTime.agreed(readings, majority));
  }

  private void ask(int other) {
    long start = monotonic();
    var _ =
        others
            .get(other)
            .start(
                RaftPeerRpcMethods.READ_CLOCK,
                new byte[0],
                Optional.of(DEADLINE),
                reading -> reading)
            .thenAccept(
                reading -> note(other, new RemoteClockReading(reading, start, monotonic())));
  }

  private void note(int other, RemoteClockReading reading) {
    samples.compute(
        other,
        (_, old) ->
            new Sample(
                old == null ? reading : old.reading().orBetter(reading), reading.receivedAt()));
  }

  private static long monotonic() {
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
  }
}
