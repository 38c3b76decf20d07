package io.stowage.catalog.table;

import io.stowage.catalog.job.LayoutUsage;
import io.stowage.catalog.placement.ClusterTopology;
import io.stowage.catalog.reply.GroupFamily;
import io.stowage.catalog.reply.MisplacedTable;
import io.stowage.catalog.request.CatalogQuery;
import io.stowage.model.layout.ColocationGroup;
import io.stowage.model.layout.GroupWidthPolicy;
import io.stowage.model.layout.IcebergBucketHash;
import io.stowage.model.table.Table;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Finds the next steps that bring tables to where their co-location groups want them. It keeps no
 * state, so a change that was interrupted carries on from whatever the tables say.
 *
 * <p>A {@link GroupSettler} finds the steps within each group. Two groups merge once jobs have
 * moved more between them than moving the smaller one would.
 */
public final class MisplacedTableFinder {
  private final ClusterTopology topology;
  private final GroupWidthPolicy widths;
  private final RegroupingEvidence evidence;
  private final Map<Long, GroupSettler> groups = new LinkedHashMap<>();
  private final Map<String, GroupedTable> byName = new LinkedHashMap<>();
  private final Map<List<Long>, Long> movedBetweenGroups = new LinkedHashMap<>();
  private final Map<String, Long> movedWithinGroup = new HashMap<>();

  /**
   * A table that names no group counts as in that of its {@link GroupFamily}, if there are groups.
   */
  public MisplacedTableFinder(
      List<TableVersionSet> published,
      ClusterTopology topology,
      UnaryOperator<String> ownerOf,
      CatalogQuery.FindMisplacedTables query) {
    this.topology = topology;
    this.widths = topology.groupWidths();
    this.evidence = new RegroupingEvidence(topology, query);
    published.stream()
        .flatMap(
            versions ->
                versions.current().flatMap(version -> member(version.table(), ownerOf)).stream())
        .sorted(Comparator.comparingDouble(member -> -member.bytes()))
        .forEachOrdered(member -> byName.put(member.name(), member));
    query.crossings().forEach(this::add);
    byName.values().stream()
        .collect(
            Collectors.groupingBy(GroupedTable::groupId, LinkedHashMap::new, Collectors.toList()))
        .forEach(
            (id, members) ->
                groups.put(id, new GroupSettler(members, topology, evidence, movedWithinGroup)));
  }

  /**
   * Within a group it is the narrower table that should move, whichever of them a job has moved.
   */
  private void add(LayoutUsage.GroupCrossing crossing) {
    GroupedTable table = byName.get(crossing.table());
    GroupedTable partner = byName.get(crossing.partner());
    if (table == null
        || partner == null
        || table.table().layoutVersion() != crossing.layoutVersion()) {
      return;
    }
    if (table.groupId() != partner.groupId()) {
      if (!table.isTooSmallFor(partner.width(), widths)) {
        movedBetweenGroups.merge(
            Stream.of(table.groupId(), partner.groupId()).sorted().toList(),
            crossing.bytes(),
            Long::sum);
      }
    } else if (!table.liesWith(partner)) {
      movedWithinGroup.merge(
          (partner.width() < table.width() ? partner : table).name(), crossing.bytes(), Long::sum);
    }
  }

  private Optional<GroupedTable> member(Table table, UnaryOperator<String> ownerOf) {
    return table
        .layout()
        .slices()
        .filter(
            slices ->
                topology.placement().appliesTo(slices)
                    && IcebergBucketHash.of(slices.routing()).isEmpty())
        .map(
            slices ->
                new GroupedTable(
                    table,
                    slices,
                    slices.group().equals(ColocationGroup.CLUSTER) && widths.isDivided()
                        ? GroupFamily.idOf(ownerOf.apply(table.name()), table.name())
                        : slices.group().id(),
                    topology.placement().widthOf(slices),
                    (double) table.statistics().bytes()));
  }

  /** A table that cannot be moved just now holds up only its own group. */
  public List<MisplacedTable> find() {
    List<MisplacedTable> steps = new ArrayList<>(merge());
    Set<String> merging = steps.stream().map(MisplacedTable::table).collect(Collectors.toSet());
    for (GroupSettler group : groups.values()) {
      if (group.members().stream().noneMatch(member -> merging.contains(member.name()))) {
        steps.addAll(group.steps());
      }
    }
    return steps.stream()
        .sorted(Comparator.comparing(MisplacedTable::needsLastingCalm))
        .limit(CatalogQuery.MAX_PAGE)
        .toList();
  }

  /** All steps of one merge at once, since the first may remove the evidence for the others. */
  private List<MisplacedTable> merge() {
    for (Map.Entry<List<Long>, Long> moved : movedBetweenGroups.entrySet()) {
      List<GroupSettler> pair =
          moved.getKey().stream()
              .map(id -> Objects.requireNonNull(groups.get(id)))
              .sorted(Comparator.comparingDouble(group -> group.members().getFirst().bytes()))
              .toList();
      if (evidence.bytesPayFor(moved.getValue(), pair.getFirst().members())) {
        List<MisplacedTable> steps = moveAll(pair.getFirst(), pair.getLast());
        if (!steps.isEmpty()) {
          return steps;
        }
      }
    }
    return List.of();
  }

  private static List<MisplacedTable> moveAll(GroupSettler from, GroupSettler to) {
    return from.members().stream()
        .flatMap(
            member ->
                to
                    .partnerFor(member)
                    .map(partner -> MisplacedTable.joining(member.name(), partner.name()))
                    .stream())
        .toList();
  }
}
