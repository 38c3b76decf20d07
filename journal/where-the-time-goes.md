# Where the night's time goes

## The question
[The run on 500 machines](target-mix-on-500-machines.md) only inferred that jobs wait for slow machines. On the customer's 600 workers, how much of a job's time is computing,
how much is the tail behind the slowest tenth, and how much is waiting that all workers share? One machine cannot tell, since it has no round trips and no uneven hosts.
