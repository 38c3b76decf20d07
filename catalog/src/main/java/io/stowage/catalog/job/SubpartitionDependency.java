package io.stowage.catalog.job;

import com.google.common.collect.ImmutableSet;
import io.stowage.model.type.Value;
import java.util.Collection;
import java.util.Set;

/**
 * The subpartitions of its target on whose rows an attempt's change depends. Whatever other jobs do
 * to the rest, the change is the one that the job would make if it ran after them.
 *
 * @param excludes whether it depends on all but these values, including any that are yet to come
 */
public record SubpartitionDependency(Set<Value> values, boolean excludes) {
  public static SubpartitionDependency only(Collection<Value> values) {
    return new SubpartitionDependency(ImmutableSet.copyOf(values), false);
  }

  public static SubpartitionDependency allBut(Collection<Value> values) {
    return new SubpartitionDependency(ImmutableSet.copyOf(values), true);
  }

  public boolean includes(Value subpartition) {
    return values.contains(subpartition) != excludes;
  }
}
