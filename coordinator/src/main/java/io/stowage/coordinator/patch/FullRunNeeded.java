package io.stowage.coordinator.patch;

/** Says why an output is not patched. The reason completes "computed in full, because". */
public final class FullRunNeeded extends RuntimeException {
  public FullRunNeeded(String reason) {
    super(reason, null, false, false);
  }

  public static FullRunNeeded overByteBound() {
    return new FullRunNeeded("a patch might shuffle more than the naive plan");
  }

  public static void unless(boolean condition, String reason) {
    if (!condition) {
      throw new FullRunNeeded(reason);
    }
  }
}
