package io.stowage.catalog.placement;

import com.google.common.collect.Lists;
import io.stowage.model.table.WorkerId;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The placement as it was just before some absent workers lost their places. A worker that returns
 * probably still has the files of its former copysets, so it gets the same places back, and only
 * what was written in the meantime is copied.
 *
 * <p>The whole placement is kept, because more changes than the places of the absent. Say that a
 * rack with workers x and y has been away, and x returns first. So that every copyset spans two
 * racks, x is also put into those of y, in place of any member:
 *
 * <pre>
 *   before          (a, b, x)   (a, c, y)
 *   rack away       (a, b, c)   (a, c, b)
 *   x returns       (a, b, x)   (x, c, b)
 *   y returns       (a, b, x)   (a, c, y)
 * </pre>
 *
 * @param absent the workers that lost their places then, and have not returned yet
 */
public record FormerPlacement(List<WorkerId> absent, ClusterPlacement placement) {
  public FormerPlacement {
    absent = List.copyOf(absent);
  }

  /**
   * Gives the copysets of a later placement their former members back, as far as those are placed
   * or have just returned. Other members fill the places that are left. A copyset that has since
   * been given to a new worker stays as it is.
   *
   * @param later a placement with equally many copysets
   */
  public ClusterPlacement restoreIn(ClusterPlacement later, WorkerId returned) {
    Set<WorkerId> known = placement.members();
    Set<WorkerId> placed = later.members();
    List<Copyset> homes =
        IntStream.range(0, later.homes().size())
            .mapToObj(
                home -> {
                  List<WorkerId> members = later.homes().get(home).members();
                  Stream<WorkerId> former =
                      placement.homes().get(home).members().stream()
                          .filter(member -> placed.contains(member) || member.equals(returned));
                  return new Copyset(
                      known.containsAll(members)
                          ? Stream.concat(former, members.stream())
                              .distinct()
                              .limit(Copyset.COPIES)
                              .toList()
                          : members);
                })
            .toList();
    return new ClusterPlacement(later.firstSlices(), later.slices(), homes);
  }

  /** Lets this placement stand in for that of workers that left later. */
  public FormerPlacement alsoFor(List<WorkerId> others) {
    return new FormerPlacement(Stream.concat(absent.stream(), others.stream()).toList(), placement);
  }

  public FormerPlacement without(WorkerId returned) {
    return new FormerPlacement(
        absent.stream().filter(worker -> !worker.equals(returned)).toList(), placement);
  }

  /** This placement as if another worker had had the places of an absent one. */
  FormerPlacement leftTo(WorkerId heir, WorkerId dead) {
    List<Copyset> homes =
        placement.homes().stream()
            .map(
                home ->
                    new Copyset(
                        Lists.transform(
                            home.members(), member -> member.equals(dead) ? heir : member)))
            .toList();
    return new FormerPlacement(
        List.of(heir), new ClusterPlacement(placement.firstSlices(), placement.slices(), homes));
  }
}
