package io.stowage.catalog.reply;

import io.stowage.catalog.placement.ClusterTopology;
import io.stowage.catalog.placement.GroupCopysetChooser;
import io.stowage.model.layout.ColocationGroup;
import io.stowage.model.layout.GroupWidthPolicy;
import io.stowage.model.layout.KeyHash;
import io.stowage.model.schema.ObjectNames;
import io.stowage.model.type.Value;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.ToIntFunction;
import java.util.stream.Stream;

/**
 * The co-location group in which one user's tables of one schema start.
 *
 * @param versions the values of it that tables have now, perhaps none. For a table that exists,
 *     those of the schema's owner stand in if there are none.
 * @param largestBytes the size of the largest of those tables
 * @param site the copysets that the catalog has set aside for it. Its widths are made from those.
 */
public record GroupFamily(
    long id, List<ColocationGroup> versions, long largestBytes, Optional<ColocationGroup> site) {
  public GroupFamily(long id, List<ColocationGroup> versions, long largestBytes) {
    this(id, versions, largestBytes, Optional.empty());
  }

  public GroupFamily at(Optional<ColocationGroup> other) {
    return new GroupFamily(id, versions, largestBytes, other);
  }

  /** Never 0, which is the id of {@link ColocationGroup#CLUSTER}. */
  public static long idOf(String owner, String table) {
    return KeyHash.of(List.of(new Value.Text(owner), new Value.Text(ObjectNames.schemaOf(table))))
        | 1;
  }

  /** The same with another table. */
  public GroupFamily with(ColocationGroup group, long bytes) {
    return new GroupFamily(
        id,
        Stream.concat(versions.stream(), Stream.of(group)).distinct().toList(),
        Math.max(largestBytes, bytes),
        site);
  }

  /** Where a new table of this size belongs. */
  public ColocationGroup groupFor(ClusterTopology topology, long bytes) {
    GroupWidthPolicy widths = topology.groupWidths();
    ToIntFunction<ColocationGroup> widthOf = group -> group.width(widths.clusterSlices());
    int wanted = widths.widthFor((double) bytes);
    return versions.stream()
        .filter(group -> !widths.isTooWide(widthOf.applyAsInt(group), (double) bytes))
        .max(Comparator.comparingInt(widthOf))
        .map(
            group ->
                widths.widensGroup(widthOf.applyAsInt(group), (double) bytes, (double) largestBytes)
                    ? GroupCopysetChooser.resized(
                        topology, site.filter(it -> it.refines(group)).orElse(group), wanted)
                    : group)
        .or(() -> site.map(it -> GroupCopysetChooser.resized(topology, it, wanted)))
        .orElseGet(() -> GroupCopysetChooser.create(topology, id, wanted));
  }
}
