package io.stowage.catalog.reply;

import io.stowage.model.table.Table;
import java.util.List;

/** Tables from one state of the catalog; those asked for that do not exist are left out. */
public record ReadTablesReply(List<Table> tables, long topologyVersion) {}
