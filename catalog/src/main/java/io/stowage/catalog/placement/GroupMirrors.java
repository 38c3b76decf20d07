package io.stowage.catalog.placement;

import io.stowage.model.table.Table;
import java.util.List;
import java.util.stream.Stream;

/**
 * The further workers of a busy co-location group. A <em>mirror</em> has a copyset of its own for
 * each of the group's slices. The tables that many jobs read are on the group's home and on all its
 * mirrors. A job runs on one of them, and its output stays there:
 *
 * <pre>
 *              slice 0   slice 1
 *   home       a b c     d e f     scans, shipments, ann's output
 *   mirror     g h i     j k l     scans, shipments, bob's output
 * </pre>
 *
 * <p>No plan knows of mirrors. A job that needs both outputs finds that no worker has them, and
 * fetches the smaller, as it would after a fault.
 *
 * @param shifts for each mirror, how far along the ring it is from the home
 * @param layouts the layout versions of the tables that are on all mirrors. A table that is
 *     replaced must therefore earn its copies again.
 */
public record GroupMirrors(long group, List<Integer> shifts, List<Long> layouts) {
  /** The shift of the group's own copysets. */
  public static final int HOME = 0;

  /** Those of a group that has none. */
  public static final GroupMirrors NONE = new GroupMirrors(0, List.of(), List.of());

  public GroupMirrors {
    shifts = List.copyOf(shifts);
    layouts = List.copyOf(layouts);
  }

  public boolean isEmpty() {
    return shifts.isEmpty();
  }

  /** The shifts of the home, and then of the mirrors. */
  public List<Integer> withHome() {
    return Stream.concat(Stream.of(HOME), shifts.stream()).toList();
  }

  /** Whether a table of the group belongs on all mirrors. */
  public boolean copies(Table table) {
    return layouts.contains(table.layoutVersion());
  }
}
