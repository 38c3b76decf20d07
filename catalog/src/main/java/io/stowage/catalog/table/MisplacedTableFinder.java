package io.stowage.catalog.table;

import com.google.common.collect.Sets;
import io.stowage.catalog.job.LayoutUsage;
import io.stowage.catalog.placement.ClusterTopology;
import io.stowage.catalog.reply.GroupFamily;
import io.stowage.catalog.reply.MisplacedTable;
import io.stowage.catalog.request.CatalogQuery;
import io.stowage.model.layout.ColocationGroup;
import io.stowage.model.layout.GroupWidthPolicy;
import io.stowage.model.layout.IcebergBucketHash;
import io.stowage.model.layout.Scheme;
import io.stowage.model.table.Table;
import io.stowage.model.table.WorkerId;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Finds the next steps that bring tables to where their co-location groups want them. It keeps no
 * state, so a change that was interrupted carries on from whatever the tables say.
 *
 * <p>Each table follows the widest table of its group, unless it is far too small for that width. A
 * group widens when a table outgrows it, or when it is busy and much of the cluster is not:
 *
 * <pre>
 *                               scans   shipments   customers
 *   at first                      8         8           8
 *   scans grows; SLICES 32       32         8           8
 *   the others, WITH scans       32        32          32
 * </pre>
 *
 * <p>Two groups merge once jobs have moved more between them than moving the smaller one would.
 */
public final class MisplacedTableFinder {
  /** What a job costs by itself, as bytes moved. */
  private static final long JOB_BYTES = GroupWidthPolicy.SLICE_BYTES / 32;

  /** How many times wider than its bytes call for a busy group may get. */
  private static final int MOST_WIDENING_FOR_LOAD = 4;

  private static final Comparator<Member> WIDEST_FIRST =
      Comparator.comparingInt(member -> -member.width());

  private final ClusterTopology topology;
  private final GroupWidthPolicy widths;

  /** The tables of each group, the largest first. */
  private final Map<Long, List<Member>> groups = new LinkedHashMap<>();

  private final Map<String, Member> byName = new HashMap<>();

  private record Member(Table table, Scheme slices, long groupId, int width, double bytes) {
    boolean liesWith(Member other) {
      return slices.liesIn(other.slices.group(), other.width);
    }
  }

  /**
   * A table that names no group counts as in that of its {@link GroupFamily}, if there are groups.
   */
  public MisplacedTableFinder(
      List<TableVersionSet> published, ClusterTopology topology, UnaryOperator<String> ownerOf) {
    this.topology = topology;
    this.widths = topology.groupWidths();
    published.stream()
        .flatMap(
            versions ->
                versions.current().flatMap(version -> member(version.table(), ownerOf)).stream())
        .sorted(Comparator.comparingDouble(member -> -member.bytes()))
        .forEachOrdered(
            member -> {
              groups.computeIfAbsent(member.groupId(), _ -> new ArrayList<>()).add(member);
              byName.put(member.table().name(), member);
            });
  }

  private Optional<Member> member(Table table, UnaryOperator<String> ownerOf) {
    return table
        .layout()
        .slices()
        .filter(
            slices ->
                topology.placement().appliesTo(slices)
                    && IcebergBucketHash.of(slices.routing()).isEmpty())
        .map(
            slices ->
                new Member(
                    table,
                    slices,
                    slices.group().equals(ColocationGroup.CLUSTER) && widths.isDivided()
                        ? GroupFamily.idOf(ownerOf.apply(table.name()), table.name())
                        : slices.group().id(),
                    topology.placement().widthOf(slices),
                    (double) table.statistics().bytes()));
  }

  /** A table that cannot be moved just now holds up only its own group. */
  public List<MisplacedTable> find(CatalogQuery.FindMisplacedTables query) {
    List<MisplacedTable> steps = new ArrayList<>(merge(query.crossings()));
    Set<String> merging = steps.stream().map(MisplacedTable::table).collect(Collectors.toSet());
    Set<WorkerId> busy = Set.copyOf(query.busy());
    for (List<Member> group : groups.values()) {
      if (group.stream().noneMatch(member -> merging.contains(member.table().name()))) {
        List<MisplacedTable> own = settle(group);
        steps.addAll(own);
        if (own.isEmpty() && widths.isDivided() && !busy.isEmpty()) {
          widenIfBusy(group, busy).ifPresent(steps::add);
        }
      }
    }
    return steps.stream().limit(CatalogQuery.MAX_PAGE).toList();
  }

  private List<MisplacedTable> settle(List<Member> group) {
    List<Member> leaders = leadersOf(group);
    List<MisplacedTable> steps = new ArrayList<>();
    for (Member member : group) {
      String name = member.table().name();
      Optional<Member> leader = leaderFor(member, leaders);
      if (leader.isEmpty()) {
        steps.add(MisplacedTable.resizing(name, widths.widthFor(member.bytes())));
        break;
      }
      if (!member.liesWith(leader.get()) && !isWideEnough(member, leader.get(), group)) {
        steps.add(MisplacedTable.joining(name, leader.get().table().name()));
        continue;
      }
      member.table().secondLayouts().stream()
          .filter(
              second ->
                  !second.isJoin()
                      && !second
                          .layout()
                          .following(member.slices().group(), member.width())
                          .equals(second.layout()))
          .forEach(second -> steps.add(MisplacedTable.withLayoutBehind(name, second.name())));
    }
    return steps;
  }

  /**
   * When the cluster has gained slices, small old tables are not rewritten for a new one's sake.
   */
  private boolean isWideEnough(Member member, Member leader, List<Member> group) {
    return member.slices().group().hasClustersSlices()
        && leader.slices().group().hasClustersSlices()
        && !widths.isTooNarrow(member.width(), group.getFirst().bytes());
  }

  /** The largest table of each width. Old tables span the cluster only if they are large enough. */
  private List<Member> leadersOf(List<Member> group) {
    boolean fillsCluster = widths.widthFor(group.getFirst().bytes()) >= widths.clusterSlices();
    Set<Member> leaders = new TreeSet<>(WIDEST_FIRST);
    group.stream()
        .filter(member -> fillsCluster || !member.slices().group().equals(ColocationGroup.CLUSTER))
        .filter(member -> !isFromSmallCluster(member))
        .forEachOrdered(leaders::add);
    return List.copyOf(leaders);
  }

  /** Once the cluster has grown, all such groups would crowd onto the same few of its workers. */
  private boolean isFromSmallCluster(Member member) {
    return member.slices().group().ownSlices() > 0
        && !widths.isSmall()
        && !widths.spansCluster(member.width());
  }

  private Optional<Member> leaderFor(Member member, List<Member> leaders) {
    return leaders.stream()
        .filter(leader -> !widths.isTooWide(leader.width(), member.bytes()))
        .findFirst()
        .filter(leader -> !widths.isTooNarrow(leader.width(), member.bytes()));
  }

  /** All steps of one merge at once, since the first may remove the evidence for the others. */
  private List<MisplacedTable> merge(List<LayoutUsage.GroupCrossing> crossings) {
    Map<List<Long>, Long> moved = new LinkedHashMap<>();
    for (LayoutUsage.GroupCrossing crossing : crossings) {
      Member table = byName.get(crossing.table());
      Member partner = byName.get(crossing.partner());
      if (table != null
          && partner != null
          && table.groupId() != partner.groupId()
          && table.table().layoutVersion() == crossing.layoutVersion()
          && !widths.isTooWide(partner.width(), table.bytes())) {
        moved.merge(
            Stream.of(table.groupId(), partner.groupId())
                .sorted(
                    Comparator.comparingDouble((Long id) -> membersOf(id).getFirst().bytes())
                        .thenComparing(Comparator.naturalOrder()))
                .toList(),
            crossing.bytes(),
            Long::sum);
      }
    }
    return moved.entrySet().stream()
        .filter(
            pair ->
                pair.getValue()
                    > membersOf(pair.getKey().getFirst()).stream()
                        .mapToDouble(member -> member.bytes() + JOB_BYTES)
                        .sum())
        .map(
            pair ->
                moveAll(
                    membersOf(pair.getKey().getFirst()),
                    leadersOf(membersOf(pair.getKey().getLast()))))
        .filter(steps -> !steps.isEmpty())
        .findFirst()
        .orElse(List.of());
  }

  private List<MisplacedTable> moveAll(List<Member> members, List<Member> leaders) {
    return members.stream()
        .flatMap(
            member ->
                leaderFor(member, leaders)
                    .map(
                        leader ->
                            MisplacedTable.joining(member.table().name(), leader.table().name()))
                    .stream())
        .toList();
  }

  /** Twice the width needs as many idle machines again as the group has. */
  private Optional<MisplacedTable> widenIfBusy(List<Member> group, Set<WorkerId> busy) {
    Member largest = group.getFirst();
    int width = widths.rounded(2 * largest.width());
    if (largest.slices().group().spansCluster()
        || width > MOST_WIDENING_FOR_LOAD * widths.widthFor(largest.bytes())
        || widths.isTooWide(width, largest.bytes())) {
      return Optional.empty();
    }
    Set<WorkerId> own =
        topology.placement().homesOf(largest.slices().group()).stream()
            .flatMap(home -> home.members().stream())
            .collect(Collectors.toSet());
    if (2 * Sets.intersection(own, busy).size() <= own.size()) {
      return Optional.empty();
    }
    int idle =
        Sets.difference(
                topology.liveMachines(topology.workers().keySet()),
                topology.liveMachines(Sets.union(own, busy)))
            .size();
    return Optional.of(MisplacedTable.resizing(largest.table().name(), width))
        .filter(_ -> idle >= topology.liveMachines(own).size());
  }

  private List<Member> membersOf(long group) {
    return Objects.requireNonNull(groups.get(group));
  }
}
