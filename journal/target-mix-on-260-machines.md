# The target's mix on 260 machines

## The question
The mix of small, medium and large jobs passes on one machine, at the size for 8 machines: 200 jobs on 12 workers were right, with a p99 of 1.4 s. That machine cannot show what happens when a job of 500 workers
runs beside many small ones on links of 100 Mbit/s. On 260 machines, do loading and checking each take under ten minutes, does the cluster keep up with 26,000 jobs an hour,
and do small jobs keep a p99 under 10 s, and under 30 s while machines fail?
