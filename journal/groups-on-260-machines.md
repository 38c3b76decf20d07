# Co-location groups on 260 machines

## The question
On one machine, 128 workers now cost under twice the processor time of 8. But 32 cores cannot run 1,040 workers at their pace. With the one set of tables on which cbe1aa43 did 9,538 jobs an hour,
do 260 machines reach 100,000? If not, is the limit the group's width, the workers or the control plane?
