package io.stowage.coordinator.patch;

/** Says why an output is not patched. The reason completes "computed in full, because". */
public final class FullRunNeeded extends RuntimeException {
  private final boolean isOverByteBound;

  public FullRunNeeded(String reason) {
    this(reason, false);
  }

  private FullRunNeeded(String reason, boolean isOverByteBound) {
    super(reason, null, false, false);
    this.isOverByteBound = isOverByteBound;
  }

  public static FullRunNeeded overByteBound() {
    return new FullRunNeeded("a patch might shuffle more than the naive plan", true);
  }

  public boolean isOverByteBound() {
    return isOverByteBound;
  }

  public static void unless(boolean condition, String reason) {
    if (!condition) {
      throw new FullRunNeeded(reason);
    }
  }
}
