package io.stowage.catalog.server;

import com.google.common.io.MoreFiles;
import com.google.common.util.concurrent.Uninterruptibles;
import io.stowage.catalog.client.Catalog;
import io.stowage.catalog.client.RemoteCatalog;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Inflicts one fault after another on real members under load. Each stays within what
 * docs/catalog.md says that the catalog survives. After each, all members must be up within a
 * minute, and every confirmed write must be there exactly once.
 *
 * <p>The seed chooses the faults, their victims and their lengths, but not how threads interleave.
 */
final class CatalogFaultEpisodes {
  enum Fault {
    LEADER_PAUSED,
    LEADER_DEPOSED_AND_SENT_A_SNAPSHOT,
    KILLED_WHILE_REJOINING,
    SEGMENT_DAMAGED,
    LEADERS_SNAPSHOT_DAMAGED,
    TERM_FILE_LOST,
    EMPTY_DISK,
    OLD_DISK
  }

  private final Random random;
  private final InProcessCatalogGroup group;
  private final CatalogMemberProcesses processes;
  private final CatalogWriteLoad load;
  private final List<Integer> all;

  private CatalogFaultEpisodes(
      Random random,
      InProcessCatalogGroup group,
      CatalogMemberProcesses processes,
      CatalogWriteLoad load) {
    this.random = random;
    this.group = group;
    this.processes = processes;
    this.load = load;
    all = IntStream.range(0, group.seeds.size()).boxed().toList();
  }

  /** The arguments are a seed, the numbers of members and of episodes, and the faults to draw. */
  public static void main(String[] args) throws IOException {
    Random random = new Random(Long.parseLong(args[0]));
    List<Fault> kinds =
        args.length > 3
            ? Arrays.stream(args).skip(3).map(Fault::valueOf).toList()
            : List.of(Fault.values());
    List<Fault> faults =
        Stream.generate(() -> kinds.get(random.nextInt(kinds.size())))
            .limit(Integer.parseInt(args[2]))
            .toList();
    Path root = Files.createTempDirectory("catalog-faults");
    run(root, Integer.parseInt(args[1]), faults, random);
    MoreFiles.deleteRecursively(root);
  }

  static void run(Path root, int members, List<Fault> faults, Random random) throws IOException {
    try (var group = new InProcessCatalogGroup(root, members);
        var processes = new CatalogMemberProcesses(group, root)) {
      processes.start(IntStream.range(0, members).boxed().toList(), true);
      try (var load = new CatalogWriteLoad(group.catalog)) {
        var episodes = new CatalogFaultEpisodes(random, group, processes, load);
        episodes.awaitRecovery();
        for (Fault fault : faults) {
          episodes.runEpisode(fault);
        }
      }
    }
  }

  private void runEpisode(Fault fault) throws IOException {
    try {
      inflict(fault);
      long healed = System.nanoTime();
      awaitRecovery();
      long millis = Duration.ofNanos(System.nanoTime() - healed).toMillis();
      load.verify();
      System.out.printf("ok %s: up after %d ms, %d writes%n", fault, millis, load.confirmed());
    } catch (AssertionError | RuntimeException e) {
      throw new AssertionError(
          "FAILED %s: %s%s".formatted(fault, e.getMessage(), processes.recentLogs()), e);
    }
  }

  private void inflict(Fault fault) throws IOException {
    int leader = leaderAmong(all);
    List<Integer> followers = new ArrayList<>(without(List.of(leader)));
    Collections.shuffle(followers, random);
    int victim = random.nextInt(all.size());
    switch (fault) {
      case LEADER_PAUSED -> {
        processes.pause(List.of(leader));
        sleepUpTo(3000);
        processes.resume(List.of(leader));
      }
      case LEADER_DEPOSED_AND_SENT_A_SNAPSHOT -> depose(leader, followers);
      case KILLED_WHILE_REJOINING -> {
        processes.kill(List.of(victim));
        outgrowTheLog();
        processes.start(List.of(victim), false);
        sleepUpTo(2500);
        restart(List.of(victim), () -> {});
      }
      case SEGMENT_DAMAGED -> restart(aloneOrAll(victim), () -> damageSegment(victim));
      case LEADERS_SNAPSHOT_DAMAGED -> {
        processes.pause(followers.subList(0, 1));
        outgrowTheLog();
        group.damageSnapshot(leader);
        processes.resume(followers.subList(0, 1));
        sleepUpTo(1500);
        restart(all, () -> {});
      }
      case TERM_FILE_LOST ->
          restart(
              aloneOrAll(victim), () -> Files.delete(group.files(victim, "raft-meta").getFirst()));
      case EMPTY_DISK -> restart(aloneOrAll(victim), () -> group.wipe(victim));
      case OLD_DISK -> tryToOutvote(victim);
    }
  }

  /**
   * Leaves the leader with a long tail of uncommitted entries, over which it is sent a snapshot.
   * Then an emptied member catches up, perhaps from it, and the leader changes twice more.
   */
  private void depose(int leader, List<Integer> followers) throws IOException {
    processes.pause(followers);
    Catalog hasty =
        new RemoteCatalog(group.transport, List.of(group.seeds.get(leader)), Duration.ofSeconds(1));
    Stream.generate(() -> Thread.startVirtualThread(() -> load.write(hasty, 0)))
        .limit(400)
        .toList()
        .forEach(Uninterruptibles::joinUninterruptibly);
    processes.pause(List.of(leader));
    processes.resume(followers);
    outgrowTheLog();
    processes.resume(List.of(leader));
    awaitRecovery();
    restart(followers.subList(0, 1), () -> group.wipe(followers.getFirst()));
    for (int change = 0; change < 2; change++) {
      awaitRecovery();
      List<Integer> paused = List.of(leaderAmong(all));
      processes.pause(paused);
      leaderAmong(without(paused));
      load.verify();
      processes.resume(paused);
    }
  }

  /**
   * Has a bare majority confirm writes. One of it then comes back on an old disk, together with the
   * members that missed them. Those would elect a leader, if they trusted their disks.
   */
  private void tryToOutvote(int forgetful) throws IOException {
    restart(List.of(forgetful), () -> group.keepDisk(forgetful));
    awaitRecovery();
    List<Integer> lagging = without(List.of(forgetful)).subList(0, all.size() / 2);
    processes.kill(lagging);
    load.writeConfirmed(5, 0);
    processes.kill(without(lagging));
    group.rollBack(forgetful);
    List<Integer> unaware = Stream.concat(lagging.stream(), Stream.of(forgetful)).toList();
    processes.start(unaware, false);
    if (load.write(new RemoteCatalog(group.transport, group.seeds, Duration.ofSeconds(5)), 0)) {
      // Checked now, since a member that has the writes would stop instead of following them.
      load.verify();
    }
    processes.start(without(unaware), false);
  }

  private void damageSegment(int member) throws IOException {
    List<Path> segments = group.files(member, "log_");
    if (segments.isEmpty()) {
      return;
    }
    Path segment = segments.get(random.nextInt(segments.size()));
    byte[] bytes = Files.readAllBytes(segment);
    int used =
        IntStream.range(0, bytes.length)
            .filter(at -> bytes[at] != 0)
            .boxed()
            .max(Comparator.naturalOrder())
            .orElse(-1);
    if (used < 0) {
      return;
    }
    int at = random.nextInt(used + 1);
    switch (random.nextInt(4)) {
      case 0 -> {
        bytes[at] ^= (byte) (1 << random.nextInt(8));
        Files.write(segment, bytes);
      }
      case 1 -> {
        Arrays.fill(bytes, at, Math.min(bytes.length, at + 4096), (byte) 0);
        Files.write(segment, bytes);
      }
      case 2 -> Files.write(segment, Arrays.copyOf(bytes, at));
      default -> Files.delete(segment);
    }
  }

  private interface DiskChange {
    void apply() throws IOException;
  }

  private void restart(List<Integer> members, DiskChange meanwhile) throws IOException {
    processes.kill(members);
    meanwhile.apply();
    processes.start(members, false);
  }

  /** Writes so much that an absent member will need a snapshot. */
  private void outgrowTheLog() {
    load.writeConfirmed(20, 500_000);
  }

  private void awaitRecovery() {
    InProcessCatalogGroup.await(
        () ->
            group.seeds.stream()
                .allMatch(
                    seed -> group.catalog.describe(seed).filter(it -> it.getUp()).isPresent()));
    load.writeConfirmed(1, 0);
  }

  private int leaderAmong(List<Integer> members) {
    AtomicInteger found = new AtomicInteger(-1);
    InProcessCatalogGroup.await(
        () -> {
          members.stream().filter(this::leads).forEach(found::set);
          return found.get() >= 0;
        });
    return found.get();
  }

  private boolean leads(int member) {
    return group
        .catalog
        .describe(group.seeds.get(member))
        .filter(status -> status.getLeader().equals(group.seeds.get(member).toString()))
        .isPresent();
  }

  private List<Integer> aloneOrAll(int member) {
    return random.nextBoolean() ? List.of(member) : all;
  }

  private List<Integer> without(List<Integer> members) {
    return all.stream().filter(member -> !members.contains(member)).toList();
  }

  private void sleepUpTo(int millis) {
    Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(random.nextInt(millis)));
  }
}
