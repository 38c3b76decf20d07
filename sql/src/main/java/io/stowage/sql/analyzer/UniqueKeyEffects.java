package io.stowage.sql.analyzer;

import io.stowage.model.table.FieldStatistics;
import java.util.Collections;
import java.util.List;
import java.util.Set;

/**
 * What a DELETE, UPDATE or MERGE does to the unique keys of its target. The optimizer makes use of
 * them, so a daily upsert should not lose them.
 *
 * <p>Say that {@code id} is unique, and a MERGE {@code ON t.id = s.id} updates other fields and
 * inserts {@code s.id}. An updated row takes the place of the row that had its id. An inserted row
 * found no match, so no old row has its id, unless that is NULL. So if the written rows have
 * different ids, and no NULL, then {@code id} is still unique.
 *
 * @param updatedFields those to which an UPDATE may give another value
 * @param inserts whether it can insert a row
 * @param absentKey fields in which no inserted row agrees with an old row, unless it has a NULL
 *     there; empty if no such fields are known
 */
public record UniqueKeyEffects(
    Set<Integer> updatedFields, boolean inserts, Set<Integer> absentKey) {
  /**
   * Whether a unique key of the table is still one after the change.
   *
   * @param writtenKeys the unique keys of the rows that were written
   * @param written their statistics
   */
  public boolean preserves(
      List<Integer> key, List<List<Integer>> writtenKeys, List<FieldStatistics> written) {
    boolean insertsOnlyNewKeys =
        !absentKey.isEmpty()
            && key.containsAll(absentKey)
            && absentKey.stream().allMatch(field -> written.get(field).nulls() == 0)
            && writtenKeys.stream().anyMatch(key::containsAll);
    return Collections.disjoint(key, updatedFields) && (!inserts || insertsOnlyNewKeys);
  }
}
