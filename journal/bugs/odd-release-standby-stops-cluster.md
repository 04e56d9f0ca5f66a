# A controller of another release took the lead, and refused every node

**Found by** a model tester of the operator's tools.

**How it showed.** One control host came back with another release, and won the next failover. The run failed.

**Cause.** A controller counted nodes that it would refuse among those that it reaches.

**Fix.** Nodes name their release to every controller. One that would refuse most of them waits 9 s longer to take over, and yields to a standby that would not. A controller of 0.3.0 cannot be taught that.

**Test.** `test_a_controller_of_another_release_leaves_the_lead_to_the_others`.
