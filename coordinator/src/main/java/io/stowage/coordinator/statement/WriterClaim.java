package io.stowage.coordinator.statement;

import io.stowage.coordinator.catalogclient.PinnedInputs;
import io.stowage.model.table.Table;

/** Says that a statement must run again if another job changes these files of its target first. */
public record WriterClaim(Table target, PinnedInputs.Selector files) {}
