package io.stowage.coordinator.taskplanning;

import io.stowage.catalog.placement.Copyset;
import io.stowage.catalog.placement.GroupMirrors;
import io.stowage.model.layout.ColocationGroup;
import io.stowage.model.layout.KeyHash;
import io.stowage.model.layout.Scheme;
import io.stowage.model.table.DataFile;
import io.stowage.model.table.TableManifest;
import io.stowage.model.table.WorkerId;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.ToDoubleFunction;

/**
 * Chooses the one of a group's {@link GroupMirrors} that a job runs on. It must have the most of
 * the job's input. Among several, each user has a favourite, so that a user's outputs meet in
 * place. A job leaves that only for one that is clearly quicker.
 *
 * @param slowness how many times longer a task takes on a worker than on an idle, typical one
 */
record MirrorChooser(
    DataLocations data, ToDoubleFunction<WorkerId> slowness, SplittableRandom random) {
  private static final int SAMPLED_FILES = 64;
  private static final double CLEARLY = 1.3;

  /**
   * The shift of the chosen mirror.
   *
   * @param inputs those of the job's tables that are in the group
   */
  int choose(ColocationGroup group, List<TableManifest> inputs, long user) {
    List<Integer> fullest = new ArrayList<>();
    long most = 0;
    for (int shift : data.topology().mirrorsOf(group).withHome()) {
      long held = inputs.stream().mapToLong(input -> bytesOn(shift, input)).sum();
      if (held > most) {
        fullest.clear();
        most = held;
      }
      if (held == most && held > 0) {
        fullest.add(shift);
      }
    }
    if (fullest.size() < 2) {
      return fullest.isEmpty() ? GroupMirrors.HOME : fullest.getFirst();
    }
    int favourite =
        Collections.max(fullest, Comparator.comparingLong(shift -> KeyHash.combine(user, shift)));
    fullest.remove(Integer.valueOf(favourite));
    int other = fullest.get(random.nextInt(fullest.size()));
    return CLEARLY * slownessOf(group, other) < slownessOf(group, favourite) ? other : favourite;
  }

  /** Two copies count, so that neither one dead worker nor a third copy that is late matters. */
  private long bytesOn(int shift, TableManifest table) {
    Scheme slices = table.table().layout().slices().orElseThrow();
    List<DataFile> files = table.files();
    int stride = Math.ceilDiv(files.size(), SAMPLED_FILES);
    long bytes = 0;
    for (int i = 0; i < files.size(); i += stride) {
      DataFile file = files.get(i);
      long copies =
          data.topology().placement().homeOfRows(slices, file.interval(), shift).members().stream()
              .filter(member -> data.holds(member, file))
              .limit(Copyset.SAFE_COPIES)
              .count();
      bytes += copies * file.size() * stride;
    }
    return bytes;
  }

  private double slownessOf(ColocationGroup group, int shift) {
    return data.topology().placement().homesOf(group.shiftedBy(shift)).stream()
        .flatMap(copyset -> copyset.members().stream())
        .mapToDouble(slowness)
        .average()
        .orElseThrow();
  }
}
