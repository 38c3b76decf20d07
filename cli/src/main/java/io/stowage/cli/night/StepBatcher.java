package io.stowage.cli.night;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import com.google.common.collect.Streams;
import com.google.common.graph.ElementOrder;
import com.google.common.graph.GraphBuilder;
import com.google.common.graph.MutableGraph;
import com.google.common.graph.Traverser;
import io.stowage.catalog.nightrecord.NameWrite;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * Divides a plan's steps into batches. Those share one that need the same name put back, and so do
 * all steps that must run between two of them. Any other step is published by itself.
 */
record StepBatcher(
    NightSteps steps, MendDecisions decisions, List<NameReplay> replays, OutsideEffects outside) {
  List<NightPlan.Batch> batches() {
    List<List<NightMember>> groups = groups();
    Map<NightMember, Integer> positions = new HashMap<>();
    List<NightPlan.Batch> batches = new ArrayList<>();
    for (List<NightMember> group : groups) {
      group.forEach(step -> positions.put(step, batches.size()));
      Function<Function<JobDependencyGraph.JobWithDependencies, Set<Integer>>, Set<Integer>>
          others =
              edges ->
                  group.stream()
                      .flatMap(step -> step.own.stream())
                      .flatMap(own -> edges.apply(own.node()).stream())
                      .map(steps.members()::get)
                      .map(positions::get)
                      .filter(it -> it != batches.size())
                      .collect(Collectors.toSet());
      batches.add(
          new NightPlan.Batch(
              group,
              ArrayListMultimap.create(),
              new ArrayList<>(),
              others.apply(JobDependencyGraph.JobWithDependencies::awaited),
              others.apply(JobDependencyGraph.JobWithDependencies::prerequisites)));
    }
    Set<Long> renamed = RenamedTables.formerIdsIn(Lists.transform(replays, NameReplay::timeline));
    for (NameReplay replay : replays) {
      boolean isRenamed = renamed.contains(NameWrite.idIn(replay.timeline().present));
      replay.timeline().users.stream()
          .filter(decisions::runs)
          .map(positions::get)
          .distinct()
          .map(batches::get)
          .forEach(
              batch ->
                  batch
                      .last()
                      .addAll(
                          new BranchCalls(replay)
                              .callsFor(
                                  Set.copyOf(batch.members()),
                                  isRenamed && batch.members().size() > 1,
                                  batch.before()::put)));
    }
    return batches;
  }

  /**
   * The strongly connected components of the graph, in which steps that share a branch wait for
   * each other.
   */
  private List<List<NightMember>> groups() {
    MutableGraph<NightMember> graph =
        GraphBuilder.directed()
            .allowsSelfLoops(true)
            .incidentEdgeOrder(ElementOrder.stable())
            .build();
    for (NightMember step : steps.members()) {
      graph.addNode(step);
      step.own
          .orElseThrow()
          .node()
          .awaited()
          .forEach(other -> graph.putEdge(steps.members().get(other), step));
    }
    Consumer<List<NightMember>> connect =
        some ->
            some.forEach(
                step -> {
                  graph.putEdge(some.getFirst(), step);
                  graph.putEdge(step, some.getFirst());
                });
    for (NameReplay replay : replays) {
      connect.accept(replay.connectedSteps());
      // No graph orders the steps of another night, or knows the inputs of a view that is gone.
      List<NightMember> running = replay.timeline().users.stream().filter(decisions::runs).toList();
      if (running.stream()
              .anyMatch(it -> it.own.isEmpty() || it.readsUnseen(replay.timeline().name))
          && running.stream().anyMatch(replay.timeline()::isWrittenBy)) {
        connect.accept(running);
      }
    }
    decisions.running.keySet().stream()
        .filter(it -> it.own.isEmpty())
        .forEach(step -> connect.accept(List.of(decisions.rootOf(step), step)));
    outside.sharedWithOtherNights().forEach(connect);
    Set<NightMember> seen = new HashSet<>();
    List<List<NightMember>> groups = new ArrayList<>();
    for (NightMember first :
        ImmutableList.copyOf(
                Traverser.forGraph(graph).depthFirstPostOrder(steps.members().reversed()))
            .reverse()) {
      if (!seen.contains(first)) {
        List<NightMember> group =
            Streams.stream(
                    Traverser.<NightMember>forGraph(
                            step -> Sets.filter(graph.predecessors(step), it -> !seen.contains(it)))
                        .breadthFirst(first))
                .sorted(Comparator.comparingLong(it -> it.order))
                .toList();
        seen.addAll(group);
        groups.add(group);
      }
    }
    return groups;
  }
}
