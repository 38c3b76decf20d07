package io.stowage.catalog.auditrecord;

/**
 * How far the audit has been archived.
 *
 * @param dueThrough the rows after {@code archivedThrough} and up to this one should move now
 * @param expiredBefore by the catalog's clock, so that no coordinator's can end records early
 * @param recentBytes the size of the rows that the catalog holds
 */
public record AuditStatus(
    long lastId,
    long archivedThrough,
    long dueThrough,
    long retentionMillis,
    long expiredBefore,
    long recentBytes) {}
