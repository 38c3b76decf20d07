package io.stowage.optimizer.search;

import io.stowage.model.expr.SortKey;
import io.stowage.optimizer.memo.Group;
import io.stowage.optimizer.property.Required;
import io.stowage.optimizer.property.Wanted;
import java.util.List;

/**
 * An optimization goal: a memo group, and the properties required of its plan.
 *
 * @param mayMove whether the plan may have an exchange on top. Only an operator whose naive twin
 *     moves the same rows may allow that, since the byte bound relies on it.
 */
public record Goal(Group group, Required required, boolean mayMove) implements Recipe {

  public static Goal anyhow(Group group) {
    return new Goal(group, Required.NOTHING, false);
  }

  public static Goal inPlace(Group group, Required required) {
    return new Goal(group, group.matcher().canonical(required), false);
  }

  public static Goal moving(Group group, Required required) {
    return new Goal(
        group,
        group.matcher().canonical(required),
        !(required.distribution() instanceof Wanted.Any));
  }

  public Wanted distribution() {
    return required.distribution();
  }

  public List<SortKey> order() {
    return required.order();
  }
}
