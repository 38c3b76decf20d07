package io.stowage.catalog.placement;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * A placement as its difference from the one before, so that the log holds only the copysets that
 * have changed.
 *
 * @param homes how many there are now. Each that is not named has the members of the one that it
 *     was split from.
 */
public record PlacementChange(
    int firstSlices, int slices, int homes, SortedMap<Integer, Copyset> changed) {
  public static PlacementChange between(ClusterPlacement before, ClusterPlacement after) {
    int homes = after.homes().size();
    SortedMap<Integer, Copyset> changed = new TreeMap<>();
    for (int home = 0; home < homes; home++) {
      if (!after.homes().get(home).equals(parentIn(before, home, homes))) {
        changed.put(home, after.homes().get(home));
      }
    }
    return new PlacementChange(after.firstSlices(), after.slices(), homes, changed);
  }

  /** Refuses a change that would not keep every earlier slice a whole number of later ones. */
  public ClusterPlacement applyTo(ClusterPlacement before) {
    List<Copyset> all =
        IntStream.range(0, homes)
            .mapToObj(home -> changed.getOrDefault(home, parentIn(before, home, homes)))
            .toList();
    if (all.isEmpty()
        || slices < 1
        || Math.max(slices, homes) % Math.min(slices, homes) != 0
        || slices % before.slices() != 0
        || homes % Math.max(1, before.homes().size()) != 0
        || all.stream().anyMatch(home -> home.members().isEmpty())) {
      throw new StowageException(
          SqlState.INTERNAL_ERROR, "a new placement does not fit the cluster's slices");
    }
    return new ClusterPlacement(firstSlices, slices, all);
  }

  private static Copyset parentIn(ClusterPlacement before, int home, int homes) {
    return before.homes().isEmpty()
        ? new Copyset(List.of())
        : before.homes().get((int) ((long) home * before.homes().size() / homes));
  }
}
