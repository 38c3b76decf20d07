package io.stowage.catalog.state;

import com.google.common.cache.CacheBuilder;
import com.google.common.collect.Lists;
import io.stowage.catalog.placement.ClusterTopology;
import io.stowage.catalog.placement.GroupCopysetChooser;
import io.stowage.catalog.reply.GroupFamily;
import io.stowage.model.layout.ColocationGroup;
import io.stowage.model.layout.GroupWidthPolicy;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Sets copysets aside for each new co-location group, on the machines that the fewest other narrow
 * groups have. Nobody knows yet which groups will be busy, so none should share its workers
 * needlessly.
 *
 * <p>Like {@link LoadsInProgress} it is no part of the replicated state. A new leader may choose
 * other copysets for a group that has no table yet, which at worst has a table moved.
 */
final class GroupSites {
  /**
   * A wider group has little of its load on any one machine, and takes the rest of its slices
   * anywhere.
   */
  private static final int WIDTH = 16;

  private static final int MOST_REMEMBERED = 1000;

  /** By the groups' ids. */
  private final Map<Long, ColocationGroup> sites =
      CacheBuilder.newBuilder().maximumSize(MOST_REMEMBERED).<Long, ColocationGroup>build().asMap();

  /**
   * The family with its site.
   *
   * @param isMakingTable whether a site should be chosen if there is none
   * @param published the groups of all tables
   */
  synchronized GroupFamily addTo(
      GroupFamily family,
      boolean isMakingTable,
      ClusterTopology topology,
      Supplier<Stream<ColocationGroup>> published) {
    GroupWidthPolicy widths = topology.groupWidths();
    if (widths.isSmall() || widths.rounded(WIDTH) != WIDTH || widths.spansCluster(WIDTH)) {
      return family;
    }
    Optional<ColocationGroup> widest =
        family.versions().stream()
            .filter(version -> version.id() == family.id())
            .max(Comparator.comparingInt(version -> version.points().size()));
    Optional<ColocationGroup> site =
        widest
            .filter(version -> version.points().size() >= WIDTH)
            .or(
                () ->
                    Optional.ofNullable(sites.get(family.id()))
                        .filter(
                            known ->
                                widest.filter(it -> !it.spansCluster()).stream()
                                    .allMatch(known::refines)));
    if (site.isEmpty() && isMakingTable) {
      ColocationGroup start = widest.orElseGet(() -> new ColocationGroup(family.id(), List.of()));
      site =
          Optional.of(
              GroupCopysetChooser.apartFrom(
                  narrowGroupsBeside(family.id(), published.get()), topology, start, WIDTH));
      sites.put(family.id(), site.get());
    }
    return family.at(site);
  }

  /** A group counts as its widest table has it, and a recent one with at least half of its site. */
  private Collection<ColocationGroup> narrowGroupsBeside(
      long id, Stream<ColocationGroup> published) {
    Map<Long, ColocationGroup> groups = new HashMap<>();
    Stream.concat(published, sites.values().stream().map(GroupSites::firstHalfOf))
        .forEach(
            group ->
                groups.merge(
                    group.id(),
                    group,
                    (a, b) -> b.width(Integer.MAX_VALUE) > a.width(Integer.MAX_VALUE) ? b : a));
    groups.remove(id);
    groups.values().removeIf(group -> group.spansCluster() || group.points().size() > 2 * WIDTH);
    return groups.values();
  }

  private static ColocationGroup firstHalfOf(ColocationGroup site) {
    return new ColocationGroup(
        site.id(), Lists.partition(site.points(), 2).stream().map(List::getFirst).toList());
  }
}
