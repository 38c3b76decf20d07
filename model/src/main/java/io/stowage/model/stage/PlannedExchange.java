package io.stowage.model.stage;

import io.stowage.model.plan.ExchangeKind;

/**
 * The exchange that a stage's output is planned for. Tasks arrange their rows for it, though a
 * later plan may still read them in any other way.
 *
 * @param grouped whether its reader groups the rows by hash, and so gains from fine buckets
 */
public record PlannedExchange(ExchangeKind.Repartition movement, boolean grouped) {}
