package io.stowage.catalog.request;

/** A request that may change the catalog. */
public sealed interface CatalogCommand<R> extends CatalogRequest<R>
    permits RestoreCatalogCommand,
        HistoryCatalogCommand,
        JobCatalogCommand,
        MembershipCatalogCommand,
        NightCommand,
        ReplicaCatalogCommand,
        WorkspaceCommand {}
