package io.stowage.coordinator.taskplanning;

import io.stowage.catalog.placement.ClusterPlacement;
import io.stowage.catalog.placement.Copyset;
import io.stowage.model.layout.ColocationGroup;
import io.stowage.model.layout.Scheme;
import io.stowage.model.table.DataFile;
import io.stowage.model.table.SecondLayout;
import io.stowage.model.table.TableManifest;
import io.stowage.model.table.TablePart;
import io.stowage.model.table.WorkerId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;

/**
 * Remembers which worker computes on each slice of each group during one attempt. They are chosen
 * anew only when the placement changes, so that all outputs of one slice stay on one worker.
 */
public final class SliceLeaders {
  private final DataLocations data;
  private final ToDoubleFunction<WorkerId> queue;
  private final long attempt;
  private final Map<List<Integer>, List<Copyset>> byPoints = new HashMap<>();
  private ClusterPlacement placement = ClusterPlacement.NONE;

  /** {@code queue} gives each worker's unfinished tasks for each core. */
  public SliceLeaders(DataLocations data, ToDoubleFunction<WorkerId> queue, long attempt) {
    this.data = data;
    this.queue = queue;
    this.attempt = attempt;
  }

  /** The copysets of a group, each starting with the member that should run its tasks. */
  public List<Copyset> of(ColocationGroup group) {
    if (!placement.equals(data.topology().placement())) {
      byPoints.clear();
    }
    placement = data.topology().placement();
    return byPoints.computeIfAbsent(
        group.points(),
        _ ->
            group.spansCluster()
                ? new CopysetLoadBalancer(holdersOfInputs(group), data::takesTasks, queue, attempt)
                    .copysets()
                : new NarrowGroupLoadBalancer(data::takesTasks, queue, attempt)
                    .lead(holdersOfInputs(group)));
  }

  /**
   * A group's copysets, each reduced to the members that have the attempt's input files. A new
   * member may need hours to receive them. Tasks that ran there meanwhile would produce rows on one
   * worker and have to join them with files on another.
   */
  private List<Copyset> holdersOfInputs(ColocationGroup group) {
    List<Copyset> homes = new ArrayList<>(placement.homesOf(group));
    for (TableManifest part : data.manifests().stream().flatMap(SliceLeaders::parts).toList()) {
      Optional<Scheme> slices = part.table().layout().slices();
      if (slices.isEmpty()
          || !slices.get().group().liesWith(group)
          || !placement.appliesTo(slices.get())
          || homes.isEmpty()) {
        continue;
      }
      for (DataFile file : part.files()) {
        int home =
            placement.indexOfSlice(
                slices.get(), file.interval().from().map(slices.get()::partitionOf).orElse(0));
        List<WorkerId> holders =
            homes.get(home).members().stream().filter(member -> data.holds(member, file)).toList();
        if (!holders.isEmpty()) {
          homes.set(home, new Copyset(holders));
        }
      }
    }
    return homes;
  }

  private static Stream<TableManifest> parts(TableManifest table) {
    return Stream.concat(
        Stream.of(table),
        table.table().secondLayouts().stream()
            .map(SecondLayout::name)
            .filter(table.layouts()::containsKey)
            .map(name -> table.part(new TablePart.InLayout(name))));
  }
}
