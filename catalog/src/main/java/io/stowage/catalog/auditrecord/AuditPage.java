package io.stowage.catalog.auditrecord;

import java.util.List;

/**
 * Some of the records that the catalog holds, the newest first. Empty if there are no more.
 *
 * @param archivedThrough the last row that has moved to the stored table
 */
public record AuditPage(List<AuditRecord> records, long archivedThrough) {}
