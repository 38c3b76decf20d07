package io.stowage.catalog.job;

/** The error of a keyed transaction that may still recover from it, by way of a savepoint. */
public record HeldFailure(JobSubmission submission, JobFailure failure) {}
