# The promises on separate machines, for release 0.6.0

**The question.** The last recording on separate machines was of release 0.4.0. Since then the scheduler was replaced, the rules for a cold start changed, and network requests and training were added.
On one machine a power loss is imitated, and a killed process closes its connections. Do the promises hold when machines really lose power, and their connections just fall silent?

Twelve small machines answer that: five replicas, two coordinators, the learner, the recorder and three machines of workers. More would add load, but no new kind of fault.
