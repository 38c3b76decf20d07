package io.stowage.catalog.placement;

import io.stowage.model.table.WorkerId;
import java.util.List;
import java.util.stream.Stream;

/**
 * Workers on distinct machines that hold the same files. The first is the one that should compute
 * on them.
 */
public record Copyset(List<WorkerId> members) {
  /** How many members a copyset has, given enough machines. */
  public static final int COPIES = 3;

  /** On how many machines a file must be before it is published. */
  public static final int SAFE_COPIES = 2;

  public Copyset {
    members = List.copyOf(members);
  }

  public WorkerId first() {
    return members.getFirst();
  }

  /** The members other than this one. */
  public List<WorkerId> without(WorkerId worker) {
    return members.stream().filter(member -> !member.equals(worker)).toList();
  }

  /** The same members, starting with this one. */
  public Copyset ledBy(WorkerId member) {
    return member.equals(first())
        ? this
        : new Copyset(Stream.concat(Stream.of(member), without(member).stream()).toList());
  }
}
