# 3443: A group that began on empty volumes got no endpoints

- **Found by** a tester of outside calls and client keys (a model).
- **How it showed.** In `group-on-empty-volume-gets-no-endpoints`, the group was added before the first deployment. A call that later moved there was never tried.
- **Cause.** Such a group has no mark that it awaits its equipment, and took that only if it held a deployment.
- **Fix.** Any group takes the endpoints from its equipment if it has none, or older ones. That also mends a group that has the fault already, when the first group next has a new leader.
- **Test.** `OutsideCallsTest.aGroupThatAwaitsNoEquipmentTakesTheEndpointsFromIt`.
