package io.stowage.catalog.request;

/** A request that may change the catalog. */
public sealed interface Command<R> extends Request<R>
    permits JobCommand, NodeCommand, CopyCommand {}
