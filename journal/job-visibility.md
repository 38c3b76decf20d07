# Seeing what a job does

`system.jobs` was all zeros until a job had ended, a queued job gave no reason, and the only way to see a plan was to run the job again under EXPLAIN ANALYZE,
which had no times. An operator at three in the morning needs the plan of the job that is slow now. So every job has to be measured, and that must not slow the night.
