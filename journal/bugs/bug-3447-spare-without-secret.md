# 3447: `status` does not name a spare that lacks a secret

- **Found by** a tester who read the code against public reports and specifications (a model).
- **How it shows.** In `spare-without-secret-goes-unnamed`, a spare has no file for an endpoint's secret, and `status` has no warning. It is named only once it holds a replica.
- **Cause.** Each node checks the secrets that its own replicas' endpoints name. A spare has no replica, so it knows no names.
- **Open.** No fix was tried. `status` could list the endpoints and give their secrets' names to each spare, which needs a new admin route.
