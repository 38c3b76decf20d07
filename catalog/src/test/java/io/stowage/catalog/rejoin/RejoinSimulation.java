package io.stowage.catalog.rejoin;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * One seeded run: members crash, alone and all at once, and come back on good, old or empty disks.
 * At any time one disk may be old, or a minority empty.
 */
final class RejoinSimulation {
  /** Thrown when a safety or liveness property is violated. */
  static final class Violation extends RuntimeException {
    Violation(String message) {
      super(message);
    }
  }

  final SimulatedRaftNetwork network;
  final int size;
  int logTransfers;
  int oldDisks;
  int emptyDisks;
  int rejoinsDuringExclusions;

  /** Whether members exclude those that seem absent. */
  final boolean excludes;

  private int longestSecondCut = 300;
  private final List<RejoinRequest.Step> rounds;
  private final List<SimulatedRaftMember> members = new ArrayList<>();
  private final List<List<SimulatedRaftDisk>> pastDisks = new ArrayList<>();
  private final Set<Integer> emptied = new HashSet<>();
  private final Set<Integer> rolledBack = new HashSet<>();
  private final Set<Long> ledTerms = new HashSet<>();
  private final NavigableMap<Long, List<Long>> committedIn = new TreeMap<>();
  private List<Long> committed = List.of();

  RejoinSimulation(long seed, List<RejoinRequest.Step> rounds) {
    this(seed, rounds, false);
  }

  RejoinSimulation(long seed, List<RejoinRequest.Step> rounds, boolean excludes) {
    this.excludes = excludes;
    this.rounds = rounds;
    size = seed % 2 == 0 ? 3 : 5;
    network = new SimulatedRaftNetwork(seed, size);
    for (int i = 0; i < size; i++) {
      members.add(new SimulatedRaftMember(this, i, SimulatedRaftDisk.FOUNDED, rounds));
      pastDisks.add(new ArrayList<>(List.of(SimulatedRaftDisk.FOUNDED)));
    }
  }

  /** Makes cuts longer, and has most of them lose every message. */
  RejoinSimulation withCleanCuts() {
    longestSecondCut = 600;
    // Late messages would mostly tell a witness what it has missed.
    network.lossRateWhileHeld = network.chance(0.8) ? 1 : 0.5;
    return this;
  }

  void run() {
    members.forEach(SimulatedRaftMember::tick);
    int pace = 50 + network.random.nextInt(1_000);
    while (network.now() < 12_000) {
      network.after(network.random.nextInt(pace), this::injectFault);

      network.runFor(pace);
    }
    network.calmDown();
    network.runFor(1_500);
    int before = committed.size();
    for (int waited = 0;
        committed.size() == before || !members.stream().allMatch(member -> member.status().votes());
        waited++) {
      check(waited < 100, "the group did not recover after the faults ended");
      network.runFor(100);
    }
  }

  SimulatedRaftMember member(int number) {
    return members.get(number);
  }

  void caughtUp(int member) {
    emptied.remove(member);
    rolledBack.remove(member);
  }

  void elected(long term, List<Long> log) {
    check(ledTerms.add(term), "two leaders in one term");
    committedIn
        .headMap(term)
        .values()
        .forEach(entries -> check(startsWith(log, entries), "a leader lacks a committed entry"));
  }

  void committed(long term, List<Long> entries) {
    check(
        startsWith(entries, committed) || startsWith(committed, entries),
        "a committed entry was replaced");
    committedIn.merge(term, entries, RejoinSimulation::longer);
    committed = longer(committed, entries);
  }

  private void injectFault() {
    int victim = network.random.nextInt(size);
    pastDisks.get(victim).add(member(victim).disk);
    switch (network.random.nextInt(10)) {
      case 0, 1 -> IntStream.range(0, size).forEach(this::crash);
      case 2, 3, 4 -> crash(victim);
      case 5 -> network.hold(victim, network.random.nextInt(size), network.random.nextInt(900));
      default -> {
        if (excludes && network.chance(0.5)) {
          splitBothWays();
        } else {
          split();
        }
      }
    }
  }

  /**
   * Cuts a minority off, and soon crashes a member of the majority, which may then forget what only
   * that majority knew.
   */
  private void split() {
    List<Integer> order = new ArrayList<>(IntStream.range(0, size).boxed().toList());
    Collections.shuffle(order, network.random);
    List<Integer> minority = order.subList(0, size / 2);
    int forgetful = order.getLast();
    cutOff(minority, network.random.nextInt(300));
    pastDisks.get(forgetful).add(member(forgetful).disk);
    network.after(
        network.random.nextInt(300),
        () -> {
          crash(forgetful);
          if (network.chance(0.5)) {
            cutOff(order.subList(size / 2, size - 1), network.random.nextInt(900));
          }
        });
  }

  /**
   * Lets a member exclude a minority, then leaves it with only that minority, and restarts it with
   * only the witnesses.
   */
  private void splitBothWays() {
    List<Integer> order = new ArrayList<>(IntStream.range(0, size).boxed().toList());
    Collections.shuffle(order, network.random);
    List<Integer> minority = order.subList(0, size / 2);
    int first = network.random.nextInt(300);
    int second = network.random.nextInt(longestSecondCut);
    cutOff(minority, first);
    network.after(first, () -> cutOff(order.subList(size / 2, size - 1), second));
    network.after(
        first + second,
        () -> {
          crash(order.getLast());
          cutOff(minority, network.random.nextInt(900));
        });
  }

  private void cutOff(List<Integer> side, int time) {
    for (int inside : side) {
      IntStream.range(0, size)
          .filter(other -> !side.contains(other))
          .forEach(
              outside -> {
                network.hold(inside, outside, time);
                network.hold(outside, inside, time);
              });
    }
  }

  private void crash(int number) {
    if (!member(number).alive) {
      return;
    }
    member(number).alive = false;
    SimulatedRaftDisk disk = network.chance(0.7) ? spoil(number) : member(number).disk;
    network.after(
        network.random.nextInt(network.chance(0.2) ? 600 : 20),
        () -> {
          members.set(number, new SimulatedRaftMember(this, number, disk, rounds));
          member(number).tick();
        });
  }

  private SimulatedRaftDisk spoil(int number) {
    if (rolledBack.isEmpty() && emptied.size() < size / 2 && network.chance(0.4)) {
      emptied.add(number);
      emptyDisks++;
      return SimulatedRaftDisk.EMPTY;
    }
    if (rolledBack.isEmpty() && emptied.isEmpty()) {
      rolledBack.add(number);
      oldDisks++;
      return pastDisks.get(number).get(network.random.nextInt(pastDisks.get(number).size()));
    }
    return member(number).disk;
  }

  private static List<Long> longer(List<Long> a, List<Long> b) {
    return a.size() >= b.size() ? a : b;
  }

  private static boolean startsWith(List<Long> log, List<Long> prefix) {
    return log.size() >= prefix.size() && log.subList(0, prefix.size()).equals(prefix);
  }

  private static void check(boolean condition, String otherwise) {
    if (!condition) {
      throw new Violation(otherwise);
    }
  }
}
