package io.stowage.catalog.placement;

import com.google.common.collect.Streams;
import io.stowage.model.table.WorkerId;
import java.util.ArrayList;
import java.util.List;

/**
 * Records that an absent worker lost its place in a copyset to another worker. If the absent worker
 * returns, it probably still has that copyset's files, so it gets the same place back and only what
 * was written in the meantime is copied.
 *
 * @param home the copyset's position in the placement
 * @param rank the absent worker's former position in the copyset
 */
public record MemberSubstitution(int home, int rank, WorkerId absent, WorkerId substitute) {
  /** The substitutions that turned one placement into another with equally many copysets. */
  public static List<MemberSubstitution> between(ClusterPlacement before, ClusterPlacement after) {
    List<MemberSubstitution> substitutions = new ArrayList<>();
    for (int i = 0; i < before.homes().size(); i++) {
      int home = i;
      List<WorkerId> old = before.homes().get(home).members();
      List<WorkerId> current = after.homes().get(home).members();
      Streams.forEachPair(
          old.stream().filter(member -> !current.contains(member)),
          current.stream().filter(member -> !old.contains(member)),
          (absent, substitute) ->
              substitutions.add(
                  new MemberSubstitution(home, old.indexOf(absent), absent, substitute)));
    }
    return substitutions;
  }

  /** Gives the absent worker its place back, if the substitute still has it. */
  public ClusterPlacement undoIn(ClusterPlacement placement) {
    List<WorkerId> members = new ArrayList<>(placement.homes().get(home).members());
    if (members.contains(absent) || !members.remove(substitute)) {
      return placement;
    }
    members.add(Math.min(rank, members.size()), absent);
    List<Copyset> homes = new ArrayList<>(placement.homes());
    homes.set(home, new Copyset(members));
    return new ClusterPlacement(placement.firstSlices(), placement.slices(), homes);
  }
}
