package io.stowage.catalog.table;

import io.stowage.catalog.placement.ClusterTopology;
import io.stowage.catalog.reply.MisplacedTable;
import io.stowage.model.layout.ColocationGroup;
import io.stowage.model.layout.GroupWidthPolicy;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * Finds the next steps for the tables of one co-location group. Its <em>leader</em> is the largest
 * table that jobs keep reading, unless a wider one has a declared width. Only the leader changes
 * the group's width. The others follow when that pays:
 *
 * <pre>
 *                                        scans   shipments   last_night
 *   at first                               8         8           8
 *   scans has grown; SLICES 16            16         8           8
 *   joins move shipments; WITH scans      16        16           8
 *   it shrinks; SLICES 8                   8        16           8
 *   jobs read shipments; WITH scans        8         8           8
 * </pre>
 */
final class GroupSettler {
  /** A table of this size is written again in a second, so it need only be in regular use. */
  private static final long CHEAP_BYTES = 32 << 20;

  private final GroupWidthPolicy widths;
  private final RegroupingEvidence evidence;
  private final List<GroupedTable> members;
  private final Map<String, Long> moved;
  private final boolean fillsCluster;
  private final Optional<GroupedTable> leader;

  /** The leader and the largest table of each smaller width, the widest first. */
  private final Set<GroupedTable> partners =
      new TreeSet<>(Comparator.comparingInt(table -> -table.width()));

  /**
   * The members must be in order of size, the largest first.
   *
   * @param moved the bytes that jobs have moved because a table lies apart from a wider one
   */
  GroupSettler(
      List<GroupedTable> members,
      ClusterTopology topology,
      RegroupingEvidence evidence,
      Map<String, Long> moved) {

    this.widths = topology.groupWidths();
    this.evidence = evidence;
    this.members = members;
    this.moved = moved;
    fillsCluster = widths.widthFor(members.getFirst().bytes()) >= widths.clusterSlices();
    List<GroupedTable> eligible = members.stream().filter(this::mayLead).toList();
    Optional<GroupedTable> largest =
        eligible.stream()
            .filter(evidence::isEstablished)
            .findFirst()
            .or(() -> eligible.stream().findFirst());
    leader =
        Stream.concat(eligible.stream().filter(table -> table.group().declared()), largest.stream())
            .max(Comparator.comparingInt(GroupedTable::width));
    leader.ifPresent(
        first -> {
          partners.add(first);
          eligible.stream().filter(table -> table.width() < first.width()).forEach(partners::add);
        });
  }

  List<GroupedTable> members() {
    return members;
  }

  List<MisplacedTable> steps() {
    if (leader.isEmpty()) {
      GroupedTable largest = members.getFirst();
      return members.stream().anyMatch(this::mustMove)
          ? List.of(MisplacedTable.resizing(largest.name(), widths.widthFor(largest.bytes())))
          : List.of();
    }
    List<MisplacedTable> steps = new ArrayList<>();
    for (GroupedTable member : members) {
      Optional<MisplacedTable> step = stepOf(member, leader.get());
      step.ifPresentOrElse(steps::add, () -> steps.addAll(layoutsBehind(member)));
      if (step.isPresent() && step.get().slices().orElse(0) > leader.get().width()) {
        // Where the others belong depends on this step.
        return steps;
      }
    }
    if (steps.isEmpty() && widths.isDivided()) {
      narrowIfShrunk(leader.get()).ifPresent(steps::add);
    }
    return steps;
  }

  /** The table that one of this size should lie with, if any has a width that suits it. */
  Optional<GroupedTable> partnerFor(GroupedTable table) {
    return partners.stream()
        .filter(
            partner ->
                !table.isTooSmallFor(partner.width(), widths)
                    || (table.group().declared() && table.liesWith(partner)))
        .findFirst()
        .filter(partner -> !widths.isTooNarrow(partner.width(), table.bytes()));
  }

  private Optional<MisplacedTable> stepOf(GroupedTable member, GroupedTable first) {
    Optional<GroupedTable> partner = partnerFor(member);
    if (partner.isEmpty()) {
      int width = widths.widthFor(member.bytes());
      return Optional.of(MisplacedTable.resizing(member.name(), width))
          .filter(
              _ ->
                  width > member.width()
                      || !mayLead(member)
                      || (member.isTooSmallFor(member.width(), widths)
                          && !member.name().equals(first.name())))
          .filter(_ -> mustMove(member) || evidence.readsPayFor(member));
    }
    return partner
        .filter(other -> !member.liesWith(other) && !isWideEnough(member, other))
        .filter(other -> other.group().declared() || mustMove(member) || pays(member, other))
        .map(other -> MisplacedTable.joining(member.name(), other.name()));
  }

  /** Whether it should move even if no job joins it. */
  private boolean mustMove(GroupedTable member) {
    if (widths.isTooNarrow(member.width(), member.bytes())) {
      return member.hasChanged()
          || widths.overwhelms(member.width(), member.bytes())
          || evidence.readsPayFor(member);
    }
    return isFromSmallCluster(member) || (!mayLead(member) && evidence.readsPayFor(member));
  }

  private boolean pays(GroupedTable member, GroupedTable partner) {
    if (member.bytes() <= CHEAP_BYTES
        && !member.isTooSmallFor(member.width(), widths)
        && evidence.isEstablished(member)
        && !evidence.isAtPeak(member)) {
      return true;
    }
    if (member.width() > partner.width()) {
      return evidence.readsPayFor(member);
    }
    // Where both lie on all workers, a join moves nothing, but has only the narrower's tasks.
    boolean lacksCores = member.group().liesWith(partner.group());
    return evidence.bytesPayFor(moved.getOrDefault(member.name(), 0L), List.of(member))
        || (lacksCores && evidence.readsPayFor(member));
  }

  private static List<MisplacedTable> layoutsBehind(GroupedTable member) {
    return member.table().secondLayouts().stream()
        .filter(
            second ->
                !second.isJoin()
                    && !second
                        .layout()
                        .following(member.group(), member.width())
                        .equals(second.layout()))
        .map(second -> MisplacedTable.withLayoutBehind(member.name(), second.name()))
        .toList();
  }

  /**
   * When the cluster has gained slices, small old tables are not rewritten for a new one's sake.
   */
  private boolean isWideEnough(GroupedTable member, GroupedTable partner) {
    return member.group().hasClustersSlices()
        && partner.group().hasClustersSlices()
        && !widths.isTooNarrow(member.width(), members.getFirst().bytes());
  }

  /** Old tables span the cluster only if they are large enough. */
  private boolean mayLead(GroupedTable member) {
    return (fillsCluster || !member.group().equals(ColocationGroup.CLUSTER))
        && !isFromSmallCluster(member);
  }

  /** Once the cluster has grown, all such groups would crowd onto the same few of its workers. */
  private boolean isFromSmallCluster(GroupedTable member) {
    return member.group().ownSlices() > 0
        && !widths.isSmall()
        && !widths.spansCluster(member.width());
  }

  /** To the fewest slices that the bytes allow. */
  private Optional<MisplacedTable> narrowIfShrunk(GroupedTable first) {
    double bytes = members.getFirst().bytes();
    int width = widths.widthFor(bytes);
    boolean narrows =
        !first.group().declared()
            && widths.hasSlicesToSpare(first.width(), bytes)
            && evidence.wasOftenRead(first);
    return Optional.of(MisplacedTable.narrowing(first.name(), width)).filter(_ -> narrows);
  }
}
