package io.stowage.gateway.wire;

import static io.stowage.gateway.wire.ClientMemoryPool.PATIENCE;
import static io.stowage.gateway.wire.ClientMemoryPool.POLL;

import com.google.common.util.concurrent.Uninterruptibles;
import io.stowage.gateway.wire.ClientMemoryPool.SessionMemory;
import io.stowage.model.limit.PlanningMemory;
import io.stowage.model.limit.RowSizeAndCancellationGuard;

/**
 * Charges a session for the largest plan that is made while it handles one message. Such a charge
 * passes with its statement, so one that finds no room waits for the others before it is refused.
 */
public final class PlanningCharge {
  private static final ScopedValue<PlanningCharge> CURRENT = ScopedValue.newInstance();

  private final SessionMemory session;
  private final SessionMemory memory;
  private long held;
  private boolean passing;

  private PlanningCharge(SessionMemory session) {
    this.session = session;
    memory = session.openForPlan();
  }

  /** Does some work on this thread, and then gives back what its plans were charged. */
  public static <T, X extends Throwable> T during(
      SessionMemory memory, ScopedValue.CallableOp<T, X> work) throws X {
    PlanningCharge charge = new PlanningCharge(memory);
    memory.setRunning(true);
    charge.memory.setRunning(true);
    try {
      return PlanningMemory.chargedTo(charge::holdAtLeast).where(CURRENT, charge).call(work);
    } finally {
      charge.memory.close();
      charge.memory.setRunning(false);
      memory.setRunning(false);
      charge.setPassing(false);
    }
  }

  /**
   * Reserves memory for a result, whose charge includes its plan. So if there is no room for both,
   * the charge for making that plan gives way.
   */
  public static void reserveForResult(SessionMemory memory, long bytes) {
    if (memory.tryReserve(bytes)) {
      return;
    }
    if (CURRENT.isBound()) {
      PlanningCharge charge = CURRENT.get();
      charge.memory.release(charge.held);
      charge.held = 0;
      charge.setPassing(false);
    }
    memory.reserveOrWait(bytes);
  }

  private void holdAtLeast(long bytes) {
    long more = session.chargeForPlan(bytes) - held;
    if (more > 0) {
      reserve(more);
      held += more;
      setPassing(true);
    }
  }

  private void reserve(long bytes) {
    for (long polls = 0; !memory.tryReserve(bytes); polls++) {
      setPassing(false);
      if (memory.passingCharges().get() == 0 || polls > PATIENCE.dividedBy(POLL)) {
        memory.reserve(bytes);
        return;
      }
      RowSizeAndCancellationGuard.checkCancelled();
      Uninterruptibles.sleepUninterruptibly(POLL);
    }
  }

  private void setPassing(boolean now) {
    if (passing != now) {
      passing = now;
      memory.passingCharges().addAndGet(now ? 1 : -1);
    }
  }
}
