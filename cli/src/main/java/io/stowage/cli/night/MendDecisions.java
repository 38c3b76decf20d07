package io.stowage.cli.night;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.Multiset;
import com.google.common.collect.SetMultimap;
import io.stowage.catalog.nightrecord.NameWrite;
import io.stowage.catalog.nightrecord.StepId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** What a {@link MendPlanner} has decided so far. Within one try it only grows. */
final class MendDecisions {
  /** One entry of a name's timeline. */
  record Position(String name, long at) {}

  /** Why a step runs, and the step on whose account it does, which may be itself. */
  record Demand(String reason, NightMember root) {}

  /**
   * A step that cannot run. {@code remedy} is the step that the user could let run as things are.
   */
  record Obstacle(NightMember step, Staleness why, Optional<NightMember> remedy) {}

  final Map<NightMember, Demand> running = new LinkedHashMap<>();

  /** The writes that are carried anew, since the version after them is not kept. */
  final Set<Position> reapplied = new HashSet<>();

  final List<Obstacle> obstacles = new ArrayList<>();

  /** This and all below it outlast a try. */
  final Map<NightMember, Optional<String>> heldBack = new HashMap<>();

  final SetMultimap<NightMember, String> asIs = HashMultimap.create();

  /** Others' writes that count as inputs, and so come before the night's edits of their table. */
  final Set<Position> lateRows = new HashSet<>();

  /** The COPYs that keep their rows, and add those of the files that their ledgers lack. */
  final Set<NightMember> resumed = new HashSet<>();

  /** The steps that this command has run already. */
  final Set<StepId> done;

  /** See {@link RerunRequest#backfilled}. */
  final Set<String> backfilled;

  /** The carries that the catalog has refused. After one, all units of the name are put back. */
  final Multiset<Position> refusals;

  MendDecisions(Multiset<Position> refusals, Set<StepId> done, Set<String> backfilled) {
    this.refusals = refusals;
    this.done = done;
    this.backfilled = backfilled;
  }

  boolean runs(NightMember step) {
    return running.containsKey(step);
  }

  /** Whether it is replayed from the record, and this command does not run its night as well. */
  boolean needsFormerInputs(NightMember step, NightSeries series) {
    return step.own.isEmpty()
        && (step.id.night() == series.own().id()
            || !backfilled.contains(series.nameOf(step.id.night())));
  }

  boolean isLate(String name, NameWrite write) {
    return lateRows.contains(new Position(name, write.at()));
  }

  NightMember rootOf(NightMember step) {
    return running.getOrDefault(step, new Demand("", step)).root;
  }

  /** Has a step run for another's sake. Returns false if it cannot. */
  boolean takeAlong(NightMember step, NightMember demander, String reason) {
    if (heldBack.containsKey(step) || !step.hasJob()) {
      return false;
    }
    running.putIfAbsent(step, new Demand(reason, rootOf(demander)));
    return true;
  }

  int size() {
    return running.size() + reapplied.size();
  }

  void startOver() {
    running.clear();
    reapplied.clear();
    obstacles.clear();
  }
}
