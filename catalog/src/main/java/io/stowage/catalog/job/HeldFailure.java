package io.stowage.catalog.job;

/**
 * The error in a key's claim, from which its transaction may still recover by way of a savepoint.
 * If the claim ends first, this is recorded as the key's job.
 */
public record HeldFailure(JobSubmission submission, JobFailure failure) {}
