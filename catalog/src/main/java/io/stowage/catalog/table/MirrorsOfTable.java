package io.stowage.catalog.table;

import io.stowage.catalog.placement.ClusterTopology;
import io.stowage.catalog.placement.Copyset;
import io.stowage.catalog.placement.GroupMirrors;
import io.stowage.model.layout.Scheme;
import io.stowage.model.table.DataFile;
import java.util.List;
import java.util.Optional;

/** Says on which of its group's {@link GroupMirrors} a table belongs. */
final class MirrorsOfTable {
  private static final List<Integer> ONLY_HOME = List.of(GroupMirrors.HOME);
  private static final int SAMPLED_FILES = 32;

  private MirrorsOfTable() {}

  /**
   * A table that is not on all mirrors is on one. The output of a single job stays where that ran.
   * Later changes are written at home, so a table that has any belongs there.
   */
  static List<Integer> shiftsOf(TableVersionSet versionSet, ClusterTopology topology) {
    if (topology.mirrors().isEmpty() || versionSet.current().isEmpty()) {
      return ONLY_HOME;
    }
    TableVersion version = versionSet.current().get();
    Optional<Scheme> slices =
        version.table().layout().slices().filter(topology.placement()::appliesTo);
    GroupMirrors mirrors =
        slices.map(Scheme::group).map(topology::mirrorsOf).orElse(GroupMirrors.NONE);
    if (mirrors.copies(version.table())) {
      return mirrors.withHome();
    }
    if (mirrors.isEmpty()
        || version.files().positions().size() != 1
        || !version.table().secondLayouts().isEmpty()) {
      return ONLY_HOME;
    }
    List<DataFile> files = versionSet.dataFiles(version).limit(SAMPLED_FILES).toList();
    // One holder of each file could be on a mirror by chance.
    long most = files.size();
    int best = GroupMirrors.HOME;
    for (int shift : mirrors.withHome()) {
      long held = 0;
      for (DataFile file : files) {
        Copyset copyset =
            topology.placement().homeOfRows(slices.orElseThrow(), file.interval(), shift);
        held += copyset.members().stream().filter(file.holders()::contains).count();
      }
      if (held > most) {
        most = held;
        best = shift;
      }
    }
    return List.of(best);
  }
}
